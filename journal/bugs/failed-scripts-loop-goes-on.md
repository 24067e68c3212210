# A failed script's background loop went on for 5 s

**How it showed.** After a script had failed, its `list | while read ...; done &` ran further rounds. An independent test of the fixes found it.

**The cause.** The fix in `logger-loses-the-last-lines.md` awaits whatever reads a pipe with no writer.

**The fix.** Bash has a pipeline that it starts with `&` ignore SIGINT, but not a logger in `>(...)`. Such a reader is no longer awaited, unless it has a named pipe or ignores SIGTERM too.

**The cost.** A logger that is no known filter, and itself ignores only SIGINT, can lose its last lines as in 0.3.

**The test.** `test_a_failed_script_s_loop_over_a_list_is_not_awaited` in `tests/agent/shim/test_lost_output.py`.
