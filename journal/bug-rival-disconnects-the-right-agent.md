# A second machine with a server's credentials makes it look silent (open)

**How it showed.** A server was shown as silent in 7% of the looks while another machine with its credentials kept calling. Its
job ran on. Two independent testers of [the fix for replaced machines](bug-replaced-server-returns.md) found it.

**The cause.** A replica keeps one connection for each server, and closes the old one before it has heard enough to turn the new
one away.

**The fix.** None was tried. It costs only time, until the other machine is off or revoked.

**The test.** `test_a_second_machine_does_not_disconnect_a_server_s_agent` in `tests/scheduler/replication/test_outages.py` is
expected to fail.
