# A log in JSON or SQLite declined every stop

**How it showed.** An independent test of the fixes logged each step's loss by reading a file and rewriting it. Release 0.3 stopped such a job.

**The cause.** [The fix for a step that counts in a file](a-timer-hides-lost-state.md) declined, since nothing tells a log from state.

**The fix.** Nothing needs to. The harm was only that the step after the checkpoint ran twice. Such a job now records what goes into that step, and parks before it, so both a log and a count are exact. If the recorded step is the first that is seen to rewrite a file, the job saves once more, unless the end is forced. Jobs whose results are never compared, as in half precision or on accelerators, no longer take the step either.

The price: for such a job the replay compares weights, batch, generators and rates, but not the step's results. And a script that empties the file as it starts is again refused by name in the next attempt, as under 0.3, where the decline had spared it.

**The test.** `tests/gate/test_exact_resumes.py`, `test_a_log_that_each_step_rewrites_declines_nothing` and the next two.
