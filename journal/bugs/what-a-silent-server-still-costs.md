# What a silent server still costs at a forced end (open)

A review of the known issues listed these four. No fix was built. This page has the reasons.

**A wrapped trainer with only a handler is killed unwarned, and a script on the silent server can go on.** Take two jobs whose other
server is silent. In one it is off. In the other only its shim is paused, and `train && publish` still runs. They look alike from every other
server. A warning lets the second publish, since its ranks save together and exit with 0, and no warning loses the first's work. If the script is
`train; publish`, even the kill lets it go on. Waiting longer only moves the line, and a cancellation must end.

A shim could freeze its scripts whenever it loses its peers. That would mend a cut, though not a shim that is paused or dead. It needs heartbeats
among all shims, which are silent while a job trains, and it would stall sound jobs in every cut of the management network. A kernel timer that
freezes a cgroup would cover the rest, and there is none.

**A shutdown without `hocket-jobs.service`** signals a trainer before any shim knows. Under systemd the agent refuses to start without the unit. Refusing
elsewhere too would stop labs and containers, and an operator's flag would prove nothing.

**A script that is itself warned goes on after a trap that returns.** `trap told=1 TERM; until [ $told ]; do step; done; save` and
`trap : TERM; train & wait; publish` differ only in what their last command means. The guard of [a trap that has begun](requeue-cuts-its-own-trap.md)
could stop both, and would lose the first one's save.

The tests that are expected to fail are in `tests/end_to_end/test_peers.py`, `tests/faults/test_known_issues.py` and `tests/agent/shim/test_traps.py`.
