# A client of 0.4 cancelled a whole set by its first part's name

**How it showed.** An independent test of the clients found it. That client knows of no sets. It lists the parts as jobs, and cancels the first by its number, which names the set.

**What failed first.** The plan was that a request must say that it means the whole set. But the cancellations of 0.4 and 0.5 are the same bytes, and 0.5 documents that the number means the set. Read as the first part, 0.5's `hocket cancel 12` would say that the set is cancelled, and leave its other parts running. So it was judged to have no fix.

**The fix.** The *list* before the cancellation does differ. `hocket cancel` and `scancel` of 0.4 ask for it with a state and `forgotten=true`, which nothing else in 0.4, and no later client, sends. Such a list gives a first part's `job` as `12+0`, which that client then cancels. A page can end with that name, so `before` takes it too.

**What stays.** A program that lists jobs itself must cancel a first part as `12+0`, as the manual says. `hocket wait 12` of 0.4 waits for the first part only, since it reads that part's status, which every client does.

**The cost.** Three lines that serve only clients of 0.4, and go with the field `forgotten`.

**The test.** `test_a_filter_of_release_0_4_gets_a_name_for_the_first_part_alone` in `tests/scheduler/api/test_cancelling_in_bulk.py`.
