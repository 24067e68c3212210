# The recipes' test could wait for a signal that had come

**How it showed.** On a loaded machine the Trainer's recipe once hung in its first attempt, at step 4, where the toy model
waits for a stop.

**The cause.** The test took its stop at the start to take effect at step 1. A shim looks for new handlers ten times a
second, and in three of eight trials the toy got further. If that signal came just before the step at which the toy was
to wait for the second stop, it waited for ever. The hung run's logs were lost, but its files fit this.

**The fix.** The toy notes signals from its start, and waits at step 1 for the first stop. Hocket is unchanged, and a
signal that never comes still fails the test.

**The test.** `tests/end_to_end/test_recipes.py::test_a_stopped_job_ends_like_one_that_was_never_stopped`.
