# Two bugs in the end of a CPU job

An independent test of the operator's tools found both. `tests/agent/shim/test_giving_way.py` shows them.

**An ended job's shared memory got a training killed during a cut.** The shim lingers until the scheduler has heard of the exit, and kept
the task's /dev/shm. It now empties that, and its System V segments, once the processes are gone.

**A job that a training crowded out was blamed, and used a restart.** Version 1 of the memory controller also counts page cache that is
trimmed at the limit, so any job that had read much seemed to have reached it. There, a kill now counts as the server's if the other tasks
leave less than the job's limit. Its notification of a lack of memory would not do, since that comes for an enclosing cgroup's too.
