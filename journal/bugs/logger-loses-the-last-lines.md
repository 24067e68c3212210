# A script's own logger lost its last lines

**How it showed.** After `exec > >(while read ...)`, a job's log lacked the error with which it had failed, and nothing said so. An independent test of the clients found it.

**The cause.** What a script leaves is ended at once, and only known filters were awaited.

**The fix.** Once its processes have ended by themselves, the shim waits up to 5 s for whatever they left that reads a pipe with no writer. A leftover that was fed by a here-document costs that wait too.
A logger that has not even begun when its script exits is not seen.

**The test.** `test_a_script_s_own_logger_passes_on_its_last_lines` in `tests/agent/shim/test_lost_output.py`.
