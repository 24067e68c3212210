# A machine's successor was never asked for its ends, if the old machine reported first

**How it showed.** After a restore, a job that had succeeded on the successor was unknown, and another ran again at its release. An independent test of the operator's tools found it.

**The cause.** Its first status opened the server's gap again, and was also taken for the last page. But nobody had asked it for ends.

**The fix.** That status only opens the gap. The agent is then asked, which costs one more entry.

**The test.** `test_a_successor_is_asked_too_if_the_machine_that_it_replaced_reports_first` in `tests/scheduler/core/test_late_tickets.py`.
