# A gang that a restore forgot waits for ever for a fenced server (open)

**How it shows.** Its trainer finishes, and the guard keeps its script waiting for the word of a server that has died. The other server takes no job again, and
no command frees it. Nor are its other ranks ended if one crashes. An independent tester of the operator's tools found it.

**The cause.** Only a launch tells a task of lost peers, and a forgotten job has none.

**What was tried, and undone.** When a server was fenced, the forgotten jobs that it had reported were stopped on the others. An independent tester of that fix
showed that their shims, which still did not know of the fence, then killed some trainers with no warning, which would otherwise have finished. It also missed a server that
reported after the fence, or died before it had reported. Lost work is worse than a wait, so it was taken out.

**The way round.** Such a job ends at its time limit, or when its processes are killed by hand.

**The test.** `tests/scheduler/core/test_forgotten_gangs.py`, which is expected to fail.

**Since then.** Such a job [can be cancelled](forgotten-job-cannot-be-cancelled.md), and [mostly ends with its server](forgotten-gang-outlives-a-server.md).
