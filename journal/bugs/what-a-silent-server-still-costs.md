# What a silent server still costs at a forced end (partly open)

A review of the known issues listed these four.

**A wrapped trainer with only a handler was killed unwarned, and a script on the silent server could go on.** The others waited for only the grace,
which is less than an ordinary cut, or than an automatic fence takes.

| option | verdict |
| --- | --- |
| Wait until the server is back or fenced, up to the save limit. | Built. It ends sooner at the time limit, in a shutdown, for an orphan, and once no such trainer lives. A held task no longer delays its rack's fence. |
| A shim that is cut off pauses its scripts. | Built, for the shells around trainers. It asks its peers only while its agent has no scheduler, so a sound job sends nothing. It takes about 8 s. A notice, a signal or a trainer's exit with 0 ends the pause. Without that, an independent test saw sound jobs miss their `--signal`, their next rendezvous or their time limit. |
| Then warn, trusting that pause. | Tried. With the other shim paused, `train && publish` published half a model. |
| Wait without end. | No. One dead server would keep all of a cancelled job's others, and a time limit would bound nothing. |

What stays open cannot be had. Take two jobs whose other server is silent. In one it is off. In the other its shim cannot run, and `train && publish` does. They look
alike from every other server. A warning lets the second publish, since its ranks save together and exit with 0, and no warning loses the first's work.
If the script is `train; publish`, even the kill lets it go on. Only a tracer holds a script whose shim is paused, and [that caused more bugs](guard-skips-a-trap.md).
A program other than a shell is not paused in a cut, since its trainers may need it.

The cost: beside a dead server that nobody fences, such a job keeps its other servers for five minutes. In a cut from both the scheduler and a peer, a script
waits after its trainer has failed. The tests are in `tests/end_to_end/test_silent_peers.py`.

**A shutdown without `hocket-jobs.service`** signals a trainer before any shim knows. Under systemd the agent refuses to start without the unit. Refusing
elsewhere too would stop labs and containers, and an operator's flag would prove nothing.

**A script that is itself warned goes on after a trap that returns.** `trap told=1 TERM; until [ $told ]; do step; done; save` and
`trap : TERM; train & wait; publish` differ only in what their last command means. The guard of [a trap that has begun](requeue-cuts-its-own-trap.md)
could stop both, and would lose the first one's save.

The tests that are expected to fail are in `tests/end_to_end/test_peers.py`, `tests/faults/test_known_issues.py` and `tests/agent/shim/test_traps.py`.
