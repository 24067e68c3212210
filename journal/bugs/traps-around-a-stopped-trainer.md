# Traps that misjudge a stopped trainer (partly open)

An independent tester of [the tracer's fixes](watched-shell-ended-wrongly.md) showed four of these on a real cluster. A review of the
tracer found the flag, and that the first also holds while a trainer starts. Each published half a model, but for the last, whose copy missed the save.

## Open: the fixes were undone

Each fix worked, and lost the save of a script that looks the same from outside. That is worse, so they were taken out again.

| the script | the cause | what was tried | the script that then lost its save |
| --- | --- | --- | --- |
| Its `EXIT` trap publishes if `$?` is 0. | A trainer that has saved exits with 0, and a signal does not change bash's `$?`. | As each trap began, the tracer changed a 0 to 143. | [`trap '[ $? = 0 ] \|\| rm -rf scratch' EXIT`](forged-exit-code.md) |
| It has `out=$(train)` and a trap that exits, and its `EXIT` trap acts on `out`. | Bash finishes its present command before a trap. | The tracer had the trap break into the `$(...)`. | [`trap 'cp -r $out kept; exit' TERM`](forged-exit-code.md) |
| It has `trap 'stopped=1' TERM`, and its `EXIT` trap publishes unless that is set. | A trap with no `exit` is not run. | It was run if there was one on `EXIT`. | [`trap tidy EXIT TERM`](trap-run-twice.md) |

In each row both scripts ask the same question and then run a command. Only that command's meaning says which answer is safe.
To publish in the script's next command avoids all three.

## Mended

| the script | the cause | the fix |
| --- | --- | --- |
| It has `train && ok=1 && exit` and a trap that returns, on an x86 machine that refuses watchpoints. | The refusal went unnoticed. | Such a shell is not watched, as on other processors. So its trap must end with `; exit` to be run. |
| Its `EXIT` trap copies the save, and the job is cancelled. | A plain warning reaches the script and its trainer at once. | The tracer keeps the shell still until its trainers have left, [within limits](trap-held-for-its-trainer.md). Services are not waited for. |

The last is still so in dash, in a bash that cannot be traced or that has a trap on the signal (unless that exits, and the trainer is in the foreground), and in a job that is not stoppable.

The review also found that the tracer read a program's symbols before it opened its memory, and opened that again to write. It now opens it
first and once, so a job cannot have it write to a program that was started in between.

Tests, in `tests/agent/shim/test_trap_watch.py`: `test_the_trap_on_exit_does_not_take_a_stopped_trainer_for_a_finished_one`, which is expected to fail, and all after it.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_trap_watch.py`.
