# A stop dropped a metric that the rest of its epoch did not log

**How it showed.** A Lightning module logged a value for the epoch in its first step only. After a saved stop the epoch's end saw
the last epoch's value, and the job succeeded with other weights, or crashed for want of it. An independent tester of the clients
found it.

**The cause.** What was logged before the stop was added to a metric only when that was logged again.

**The fix.** Until then a stand-in holds it, made from the metric's settings, which the checkpoint now has. One that is synced
over a group of its own is synced over all processes.

**The test.** `tests/gate/test_lightning_habits.py`: `test_a_stop_keeps_a_metric_that_few_steps_log`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_habits.py`.
