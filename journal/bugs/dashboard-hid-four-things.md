# The dashboard hid four things

An independent test in a browser found them.

| how it showed | cause | test |
| --- | --- | --- |
| If rank 0 failed, the page showed its server's whole log. | 0 was taken for none. | `test_so_it_does_if_that_is_rank_0` in `tests/web/test_logs.py` |
| A tenant with no jobs had no quota or limits. | They were columns of the rows of usage. They now have their own table. | `tests/web/test_idle_site.py` |
| A pod with a server in maintenance looked healthy. | Only racks counted those. | the same |
| A search for `12+1` or `11_3` found nothing. | It compared only ids, and listed no elements. | the same |

The bar for old data now also gives its time, and shows commands as code.
