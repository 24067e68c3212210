# A second machine with a server's credentials made it look silent

**How it showed.** A server was shown as silent in 7% of the looks while another machine with its credentials kept calling. Its
job ran on. Two independent testers of [the fix for replaced machines](replaced-server-returns.md) found it.

**The cause.** A replica keeps one connection for each server, and closed the old one before it had heard enough to turn the new
one away.

**The fix.** A second connection replaces the first only when its first status has passed, or the first has closed. For an agent that
reconnects to the same replica, its orders follow changes one round trip later.

**The test.** `test_only_a_server_s_own_machine_disconnects_its_agent` in `tests/scheduler/replication/test_outages.py`.
