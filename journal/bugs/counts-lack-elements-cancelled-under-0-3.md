# The counts of jobs lacked most elements of arrays that were cancelled under 0.3

**How it showed.** It was among the known issues.

**The cause.** The counts come from the marks in the state, and 0.3 marked only the jobs that had records.

**The fix.** The leader reads that release's records back, 2,000 a second, and a command adds each array's dropped elements to the marks.
It names the last record that is uncounted, so it takes effect once. Records that were given up stay uncounted.

**The tests.** `test_the_elements_that_were_cancelled_under_0_3_are_counted` in `tests/scheduler/core/test_true_answers.py`, and
`test_a_replica_finds_the_elements_that_0_3_did_not_count` in `tests/scheduler/history/test_answers.py`.
