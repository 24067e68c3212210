# Traps that misjudged a stopped trainer (open outside a traced bash)

An independent tester of [the tracer's fixes](bug-watched-shell-ended-wrongly.md) showed the first four on a real cluster. A review of the
tracer found the last two. Each published half a model, but for the fourth, whose copy missed the save.

| the script | the cause | the fix |
| --- | --- | --- |
| Its `EXIT` trap publishes if `$?` is 0. | A trainer that has saved exits with 0, and a signal does not change bash's `$?`. | A bash with such a trap is always traced. As each trap begins, a `$?` of 0 becomes 128 plus the signal's number. |
| It has `out=$(train)` and a trap that exits, and its `EXIT` trap acts on `out`. | Bash finishes its present command before a trap. | Under `eval` it does not, so the tracer sets the variable that says so. It also interrupts the read that finds the output's end, since SIGCHLD may have restarted that. |
| It has `train && ok=1 && exit` and a trap that returns, on an x86 machine that refuses watchpoints. | The refusal went unnoticed. | Such a shell is not watched, as on other processors. |
| Its `EXIT` trap copies the save, and the job is cancelled. | A plain warning reaches the script and its trainer at once. | The tracer keeps the shell still until its trainers have left, as a stop does. Services are not waited for. |
| It has `trap 'stopped=1' TERM`, and its `EXIT` trap publishes unless that is set. | A trap with no `exit` was never run. | Beside one on `EXIT` it is, unless a bare `wait` or `kill 0` might keep it from ending. |
| As the first, but its trainer has no handler yet. | The script was no wrapper, and got the signal untraced. | It is traced too, if bash's own table shows no trap on the signal. |

The review also found that the tracer read a program's symbols before it opened its memory, and opened that again to write. It now opens it
first and once, so a job cannot have it write to a program that was started in between.

The cost: a trap that copies only if `$?` is 0 no longer copies after a stop. It cannot be told from one that publishes, and one function
often serves both `TERM` and `EXIT`. After a cancellation, a trainer that takes its whole grace now costs its script the traps, even one that
would have killed it. A function that serves both traps runs twice, as it does outside Hocket.

Still open: dash, a bash that cannot be traced, and a starting trainer under `--signal INT`. Dash keeps no symbols, so its `$?` cannot be found, and without ptrace
nothing of a shell can be changed. To withhold their traps would lose the copy that the guide recommends. Nor is `$?` changed in a script that was
watched because its trap seemed to be the save, since its exit code is the evidence. A job that is not stoppable gets a plain signal, as from `kill`.

Tests, in `tests/agent/shim/test_trap_watch.py`: `test_the_trap_on_exit_does_not_take_a_stopped_trainer_for_a_finished_one` and all after it.
`test_nor_does_it_in_any_shell` is expected to fail.
