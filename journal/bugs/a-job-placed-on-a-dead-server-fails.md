# A job that was placed on a dead server failed, though it never began

**How it showed.** The fault run and independent tests of the core and of the record found six ways: in the 6 s before a death is noticed, in the 12 s when a relay dies with its hall, after two elections that follow a blackout, after a leader read an entry late, when an owner's claim was met by a report that had waited through an outage, and when a server rebooted during a prolog. Each job failed as lost, and the last kind was charged too.

**The cause.** A job of one server was told to start in the entry that placed it. From then on only its agent could prove that it had not begun, and a reboot takes that proof away. Earlier fixes each narrowed one window in which the log wrongly takes a server for alive.

**The fix.** Every job starts in two phases: see [the decision](../every-job-starts-in-two-phases.md). The fault run had excused any job whose server was off at some time in its life. It now excuses only a fault that began after the job was last seen queued.

**What stays.** A server that dies between its "ready" and the order to start still fails a job that may not run again. Starting a process and recording that are two steps.

**The tests.** `tests/scheduler/core/test_standby.py`, `test_withdrawals.py` and `tests/agent/core/test_state.py`.
