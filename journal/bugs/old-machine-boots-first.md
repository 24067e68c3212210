# A job ran twice if a replaced machine booted before its successor

**How it showed.** A server was fenced and got new credentials. Its old machine booted first, and was given a job. The new one,
under the same host name, then registered, and the job ran again beside itself. An independent tester of [the last
fix](replaced-server-returns.md) found it.

**The cause.** The log learns of new credentials only when they are used, and took the newcomer for the same machine after a
reboot.

**The fix.** Newer credentials count as another address does: an agent with them, and another launch table, that lacks the
server's tasks waits for a fence. So a server that crashes with jobs, between the copying of renewed credentials and its agent's
restart, needs a fence too, unless its disk has a record of each. The runbook also says to revoke the old ones.

**The test.** `test_a_successor_of_the_same_name_waits_if_the_old_machine_came_first` in `tests/scheduler/core/test_rivals.py`.
