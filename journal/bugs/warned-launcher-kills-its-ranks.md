# A warned launcher killed its ranks

**How it showed.** In a job that is not stoppable, mpirun killed a saving rank 1 s into a grace of 120 s. An independent test of stops found it.

**The cause.** Every process was warned, launchers and the readers of a trainer's output too.

**The fix.** A launcher above a process that can save is not warned, unless it starts its ranks anew. The first try missed mpirun, whose ranks are below its steps and not below it. A reader that would die of the warning is frozen, and its input goes to the log.

**The test.** `test_a_launcher_is_not_warned` in `tests/agent/shim/test_ranks.py`.
