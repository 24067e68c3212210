# A restore heard 160 servers a second

**Found by** an independent test of a full site, where a restore of a backup two minutes old took ten minutes.

**Cause.** Only four servers with kept ends could report at once, whether each had one end or a full page of 32.

**Fix.** The bound is on ends, and is the same for full pages. With one end each, 3,000 servers are now heard at 1,600 a second, in one run on a busy machine. An old backup still costs about half a millisecond for each end since.

**Test.** `test_only_so_many_ends_are_on_their_way_at_once_and_all_get_there`.
