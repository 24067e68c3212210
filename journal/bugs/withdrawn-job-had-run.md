# A job that had run was withdrawn from its server

**How it showed.** A job of one server waited there for a health check. The check passed during a cut of 5 s, and the job ran. It
was shown as failed though it had finished, was run again under `--restarts`, or was killed at work. An independent check of the
promises found it.

**The cause.** After 15 s a launch is withdrawn from an unready server. The report that this rests on may be 6 s old. Any exit of
a withdrawn task was then taken for a failure.

**The fix.** From format 5 on, a job of one server that has finished by its own will has succeeded. **One that is still at work is
still stopped, and fails.** The agent gets the order to stop before the log hears that the task began. Mending that needs an order
that applies only to a task that has not begun, and a way back from `stopping`, so a new agent protocol. That was not built.

**The test.** `tests/scheduler/core/test_withdrawals.py`. Its second test is expected to fail.
