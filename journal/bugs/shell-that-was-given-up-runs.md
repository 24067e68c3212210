# A waiting shell that was ended in an outage ran later

**How it showed.** It was a lead from an independent test of the clients. Its last words advised `hocket wait`.

**The cause.** The cancellation was tried for 15 s. A closing terminal's second SIGHUP cut it short too.

**The fix.** It is tried for ten minutes, and ignores SIGHUP. If that fails, the command says that the job may run, and how to cancel it.
After SIGKILL nothing can cancel it. It then runs, and is ended after two minutes like any whose client has gone.

**The test.** `test_a_waiting_shell_is_cancelled_through_an_outage` and the next, in `tests/cli/test_nothing_ignored.py`.
