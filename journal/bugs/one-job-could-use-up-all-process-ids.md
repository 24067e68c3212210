# One job could use up a server's process ids

**How it showed.** The manual listed it as not limited. With none left, the agent can start no thread, and no neighbour can fork.

**The cause.** No task had a `pids.max`.

**The fix.** Half of the machine's ids are shared out as its memory is, with at least 8,192 for a task. An equal part for each of 128 CPU jobs would have failed a large one.

**The cost.** A job that needs more fails to fork. Where `kernel.pid_max` is still 32,768, four jobs can use up all, so the manual says to raise it.

**The tests.** `test_a_job_s_processes_are_limited_by_its_part_of_the_machine` and the next, in `tests/agent/executor/test_limits.py`. No real fork bomb was run.
