# A job of one server waited for two epilogs in turn

**How it showed.** In an independent test of the hooks, with epilogs of 12 s, a training started after 24 s. It had taken 13 s in 0.5.

**The cause.** A lone launch took one turn for its prolog and another for its start. The second put it behind the epilogs that it had itself held back.

**The fix.** It takes one turn, as a gang always has. The second protected nothing: the epilogs for its own slots end before its prolog, and any other can begin just after its start.

The epilogs that it held back now wait until its prolog has ended. They had been started along with it, and one was seen to begin 1 ms before it.

Keeping its place until its start was rejected. Epilogs would then wait for a scheduler that is away.

**Its cost.** A lone task can start while an epilog for other slots runs. The simulation forbade that. It now forbids any task's start, also a gang's, beside an epilog for its own slots.

**The tests.** `test_a_training_waits_only_for_the_epilogs_that_were_due_when_it_came` and the next, in `tests/scheduler/core/test_harmless_epilogs.py`.
