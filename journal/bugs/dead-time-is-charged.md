# A job was charged for the time in which its server was dead

**How it showed.** A stoppable job's server died. It was moved a long time later, and the server was fenced. The next attempt had
a limit of 0.1 s, and failed. An independent tester of [that fix](failed-save-escapes-the-limit.md) found it, before any
release.

**The cause.** With no shim to count, the attempt was charged up to its stop, silence and all.

**The fix.** A lost task counts only until its server went silent. At first that took any earlier silence too, as another tester found.

**The test.** `test_but_not_the_time_for_which_its_server_was_dead` in `tests/scheduler/core/test_stops.py`, and the test before it.
