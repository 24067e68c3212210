# Up to 3 s of each outage were charged to nobody

The check of a record of clients' requests found it, in ten jobs. Less than 2 s was dropped as not worth an entry, even where there was one anyway,
and ages were rounded down. The threshold now decides only whether to make an entry, and ages are rounded up. The dates still bound them.

A task that is lost with its server before it has reported again still has no age.

`tests/scheduler/core/test_time_in_an_outage.py`: `test_even_a_brief_one_is_charged_by_any_report_that_is_made_anyway`.
