# The log of a removed server was said to be out of reach

**How it showed.** An independent check followed a job's log while its server was removed. After 15 s of retries it got
`unavailable`: "the log is on s16, which is silent".

**The cause.** Any log that did not come was blamed on a silence, which may end. A removed server's agent is never let in again.

**The fix.** Such a log counts as lost, like one that was pruned (`_fetch` in `scheduler/api/jobs.py`). That of the last attempt is
refused at once as `not_found`, and says why. That of an earlier one is shown as missing. A server that is heard, but sends no log
in time, is no longer called silent. It costs nothing.

**The tests.** `tests/scheduler/api/test_logs_of_removed_servers.py`.
