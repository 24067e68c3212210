# What stops still cannot do (open)

Reviews of the manual listed these, and named a fix for most. None was built. [A silent server](what-a-silent-server-still-costs.md) has its own page.

| how it shows | the fix that was named | why not |
| --- | --- | --- |
| A trap that keeps the checkpoint only if `$?` is 0 loses it. | Say so in advance. | Only its text tells it from one that publishes at 0. If `--checkpoint` names the copy, the first stop is `failed`, and the planner makes no other. |
| A forced end leaves out a trap outside bash. | Likewise. | The status does say so, for a stoppable job. Such a shell cannot be woken without its next command. |
| A script that is itself warned goes on after a trap that returns. | Warn, or decline. | It looks like one whose next command is its save, so a decline would refuse every script that `--trainer` names. |
| A watcher of the checkpoint publishes it. | Decline for an unknown sibling. | It is frozen in the stop. It publishes in the next attempt, as after any restart or advised save. Every script with a monitor would be declined. |
| A script does not find its last lines in its output file. | Give it the file itself. | A full disk would then fail the job's writes, and it is promised to cost only output. A pipe cannot hold its writer until the data is stored. |
| Bash prints "Killed" after a good stop. | None. | Bash reports a child's death by a signal before it runs any trap. A parked trainer could exit by itself, but the frozen programs around it could not. |

A bare `wait` after `exec > >(tee log)` does end in a trap, though the manual said otherwise. [Two](a-second-signal-lets-a-script-go-on.md)
[fixes](gloo-aborts-a-finished-training.md) rest on causes that were reproduced but not proved for the run that failed. Its log is gone, so they cannot be.

The tests that are expected to fail are in `test_traps.py`, `test_traps_as_in_bash.py` and `test_whole_lines.py`, in `tests/agent/shim`.
