# A planner that failed to load was never started again

**How it showed.** An independent tester of the queue left a loading planner without file descriptors for 3 s. Best-fit then
stood in for good.

**The cause.** The error ended only the thread that loads, and the process went on saying that it was loading.

**The fix.** The process ends 30 s after such an error, and is replaced like any planner that dies. It stands in for that
time, so that jobs still start if the error recurs.

**The test.** `test_a_planner_that_fails_to_load_is_started_again`, in `tests/scheduler/planning/test_loading.py`.
