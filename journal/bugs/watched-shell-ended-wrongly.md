# The tracer of bash's traps ended a script too soon, too hard, or too late

An independent tester of [that fix](trap-not-run.md) stopped some sixty real jobs. These had been sound before it:

| the script | what happened | the cause | the fix |
| --- | --- | --- | --- |
| Its trap passes the signal on, as `[ "$pid" ] && kill -USR1 $pid \|\| exit 1`, and it waits. | It was killed in mid-save. | Any `exit` after `&&` was taken to mean that a return is a failure. | Only one that follows a command which is no test, before any `\|\|`. |
| Its trap returns, and its `EXIT` trap copies the save. On bash 5.1, also `trap - TERM; kill $$`. | Nothing was copied. | The tracer could only kill. | A watchpoint stops bash as the trap returns, and it gets a signal on which it runs the `EXIT` trap. |
| Likewise, with `train && ok=1 && exit`, and an `EXIT` trap that publishes if `ok` is set. | Half a model was published. | Those commands make no system call. | The same. |
| Its trap has `echo "until all exit"; wait`. | The stop ran to its limit. | The word was taken for the command. | It must stand where a command does. |
| It also has a trap on `CHLD`. | Its trap was killed half way. | Bash clears `running_trap` after that one. | It is not watched, so its text decides. |

If that was the last command, bash 5.1 would act on the signal within its `EXIT` trap. So the tracer clears its note of it there.

The cost: the watchpoint is x86's. On other processors a shell with an `EXIT` trap is not watched, so its text decides, as before the
tracer. So it is on an x86 machine that refuses the watchpoint. A trap that is the save, and is not
watched, first leaves a trainer a tenth of the save limit to appear.

An assignment that holds the trainer, as `out=$(train)`, is the present command. It is still made, and [an `EXIT` trap sees it](traps-around-a-stopped-trainer.md).

Tests, in `tests/agent/shim/test_trap_watch.py`: `test_the_trap_on_exit_runs_after_a_trap_that_has_returned` and the three after it.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_trap_watch.py`.
