# Many wide jobs had their peers packed for each server

**Found by** an independent reading of the code. With 80 jobs whose servers alternate, a start compressed lists 12,560 times, where 160 are needed.

**Cause.** Five caches each kept 16 to 64 jobs. Servers are visited in the order of their numbers, so one job too many made every look a miss.

**Fix.** `model/kept.py` bounds a cache by its items, and has room for twice the largest site. A relay's link keeps 8 MB of lists. What launches share is kept for one entry, however many jobs there are.

**Cost.** Up to about 25 MB for the peers of attempts that are over, by estimate.

**Test.** `test_lists_are_packed_once_for_each_of_many_wide_jobs_whose_servers_alternate`.
