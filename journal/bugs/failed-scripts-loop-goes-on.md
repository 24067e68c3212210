# A failed script's background loop goes on for 5 s

**How it showed.** After a script had failed, its `list | while read ...; done &` ran further rounds. An independent test of the fixes found it.

**The cause.** The fix in `logger-loses-the-last-lines.md` awaits whatever reads a pipe with no writer.

**A first try.** A logger is often the same loop, and once the script is gone nothing shows which pipe was its output.
One try did not await a reader that ignores SIGINT, as a pipeline started with `&` does. It was undone, since the logger of an inner script started with `&` does too.
It is now [told by that and by whose fork it is](../doubts-about-launchers.md#three-leftovers-of-scripts).

**The test.** `test_a_failed_script_s_loop_over_a_list_is_not_awaited` in `tests/agent/shim/test_lost_output.py`.
