# A trap that may not exit was not run, and its copy was lost (open outside bash)

A review of [the last fix](trap-falls-through.md) stopped `trap 'cp -r run /shared && exit' TERM; train`. The trainer saved, and
nothing was copied. It also found that `trap exit TERM; publish $(train)` published, since a shell finishes its present command before
its trap. And a trap that ends with `exit` can still miss it, as after an error in arithmetic.

The shim judged a trap by its text, because from outside a trap's commands look like those that follow it.

Bash exports `running_trap` and `pending_traps`, for its loadable builtins. A tracer now reads them at each of the shell's system
calls, and kills it at the first after the trap (`agent/shim/trap_watch.py`). It cannot be outrun, and sees a builtin's failure too.
What the shell starts before the trap is killed instead of the shell, since a loop may be just about to fork when its signal comes.
Every trap that has an `exit` anywhere is run so. One that has none is [still not run](trap-run-twice.md): `kill 0` or `wait` in it may never end.

| where | what the tests' scripts did |
| --- | --- |
| bash 5.1, 5.2 and 5.3, under a load of over 100 on 32 cores; as root, as `nobody`, and in a user namespace | Each trap ran, and none went on. |
| bash before 5.1 | Not tried. |
| a static bash; another tracer attached; dash | The text decides, as before. |
| bash 5.1, with `return` in the trap's own text | It went on, since `running_trap` stays set. So no such trap is watched. |
| the tracer is killed | The kernel kills the shell. |

The cost: a trap that waits for a bystander now holds the stop until its limit, as one that ends with `; exit` always did. The first
version had [worse costs](watched-shell-ended-wrongly.md). A shell that is not watched runs no trap while its trainer is
inside `$(...)`, even for a plain assignment. A builtin whose own words hold the trainer, as in `echo $(train) >file`, is the present command, and may finish.

Still open: a shell that is not watched loses a trap that may not exit, and says so in its log. Dash keeps no symbols, and a failed
`cd` in a trap makes no process, so a tracer cannot see where its trap ends. To run the trap's text in another shell would lose the
script's variables, which turns `rm -r $scratch/*` into something else. To show such a stop as failed was tried, and failed sound saves
whose trap only cleans up. Where such a trap is itself the save it must be run, and can fall through. A trainer first gets a tenth of the
save limit to appear.

Nor would it help to read the text and to trace dash's system calls together. Take `trap '[ "$to" ] && cp run $to && exit' TERM; train; cp run out`,
once with `to=out` and once with it empty. The text is the same, and so are the calls until `cp run out` has ended. The first `cp` is the trap's, and
the second is the next command. Only the shell's variables tell them apart, and dash does not show where it keeps them.

Tests: `tests/agent/shim/test_trap_watch.py`, where `test_such_a_trap_runs_in_any_shell` is expected to fail.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_trap_watch.py`.
