# A cancellation that was put off split a set

**How it showed.** A reader of the cancellations in bulk suspected it, and a test showed it. Once the pace had put off an array, the parts of a later set in the same request ended in separate entries. So did those of a set that lay across the end of a request of 500 names. In between, one part could see its peer die, and fail or restart.

**The cause.** The answer left out the jobs that it had not reached just as it leaves out refused ones, and the client sends each of those alone to learn why.

**The fix.** The answer names them as `unreached`, and the client sends them together again. A request does not end among the labels of one set.

**The cost.** None: the rest no longer takes a request for each job. A client of 0.5 still sends them alone.

**The tests.** `test_a_sets_parts_end_together_behind_an_array_that_the_pace_has_put_off` in `tests/scheduler/api/test_cancelling_in_bulk.py`, and `test_no_set_is_split_between_two_requests` in `tests/client/test_cancelling_many.py`.
