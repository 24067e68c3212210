# The trial never started in a short allocation

An independent test of the fixes found it. With under 8 minutes of a guest's allocation left, `hocket trial` waited five minutes beside idle servers, and then blamed PyTorch.

**The cause.** Its jobs need seconds, but have limits of seven minutes. Since guests know their ends, a job that may not run again starts only where its limit fits.

**The fix.** They may restart once. The trial takes a restart for a failure, so no measurement spans one.

**What is left.** The check of the tap comes first and keeps its limit of five minutes, so it waits in an allocation that is too short for the trial's six.

**The test.** `test_its_jobs_start_in_a_short_allocation_and_a_crash_still_ends_it` in `tests/guest/test_trial.py`.
