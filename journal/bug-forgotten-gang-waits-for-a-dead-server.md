# A gang that a restore forgot waited for ever for a fenced server

**How it showed.** Its trainer finished, and the guard kept its script waiting for the word of a server that had died. The other server took no job again, and
no command freed it. An independent tester of the operator's tools found it.

**The cause.** Only a launch tells a task of lost peers, and a forgotten job has none.

**The fix.** When a server is fenced, the forgotten jobs that it had reported are spared no longer on the others (`Server.broken_orphans`, which is new). So they
are stopped, as a known job is. We first cleared those servers' `restored` instead, but that also guards releases while the job is still ending.

**Still open.** If the server died before it had reported, nothing knows that the gang had a task there: it looks the same as an idle server beside a sound gang,
which must be left to finish. A server that comes back and reports the job as lost or failed proves nothing either, since the log keeps no attempt for an
orphan, and the others may run a later one. Such a job ends at its time limit, or when its processes are killed by hand.

**The test.** `tests/scheduler/core/test_forgotten_gangs.py`. Its second case is expected to fail.
