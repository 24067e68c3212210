# An outage killed an interactive job

The scheduler lost its quorum for over two minutes. A job in `hocket shell` was hung up and failed, though its client
was there all along.

The shim counted its client's silence by the clock, though the client can reach it only through a replica and the
agent. The client gave up after the same time.

The agent notes in the launch table since when one replica has answered its pings without a break. A replica that is
out of touch drops its agents, so that time leaves outages out. The shim counts only that time, for every client
outside the job. The client waits until it is told that its step has gone. So an abandoned job holds its slots through
an outage and for two minutes more, and a client whose server is dead waits until it is fenced. The table's header and
the shim's orders each have a new field.

`tests/agent/shim/test_outages.py`, both tests.
