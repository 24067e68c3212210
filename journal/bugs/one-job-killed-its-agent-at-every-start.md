# One job killed its server's agent, and every later one

**How it showed.** A job with 600 letters in `HOCKET_LAUNCHERS` ended its root agent. The next agent found the lingering shim and died too, as did agents of other sites on that machine. An independent test of the servers found it.

**The cause.** The shim quoted the variable in its exit's warning, which may have 512 letters. The agent cut only two fields before it checked the record, and any error in a task's coroutine ended the agent. A search for shims parsed every shim's exit, whoever's it was.

**The fix.**

- `executor/fitting.py` fits each field of an exit or a report to the bounds in its type. A fact that makes no sense, such as an unknown `cut_short`, makes the task lost. Dropping that field could have made a success of it.
- Each piece of the runner's work for a task is contained. A task that nothing would watch any more is killed and reported as lost. A failed exchange with a shim is tried again.
- Of another agent's shim, only the orders are read, which an agent wrote.

The new test found one more: 256 exits with every field at its longest made a status of 569 KB, on which a replica hangs up. Their lists and `signalled` are now cut too.

**The cost.** Exits lose the ends of overlong texts.

**The tests.** `tests/agent/executor/test_fitting.py`, and `test_an_error_in_the_work_for_a_task_costs_at_most_that_task` in `test_overdue.py` beside it.
