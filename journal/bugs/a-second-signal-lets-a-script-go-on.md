# A second signal let a script go on, and publish half a model

`test_a_shutdown_lets_the_trainers_save_with_no_agent_and_gets_the_blame` failed once, at a load of about 150.
Both trainers saved step 3 of 6, and 35 ms later one server's `trap : TERM; train && cat run/0 >>published` published it.
The job's log was not kept, and 80 more runs of that case passed. So the cause below is the only one found, and is not proved for that run.

The shim sends a thawed bash SIGRTMAX, and repeats it while that bash sleeps and has not begun its traps. The repeat can come late.
If bash 5.2 runs a trap just as it reads a `$(...)`, it reports a syntax error and drops the command that it was in. That was the
prelude's function, which had already lifted the limit on open files and had not yet reached its `exit`. Any trapped signal does the same,
such as a trainer's `kill 0`.

A bare bash was frozen, thawed and signalled as the shim does, and given one more signal within 1 or 2 ms.

| the prelude | second signal | runs | published | lost its traps |
| --- | --- | --- | --- | --- |
| as it was | none | 934 | 0 | 0 |
| | SIGRTMAX | 786 | 8 | 8 |
| | SIGTERM | 1,037 | 13 | 13 |
| it first ignores SIGRTMAX | SIGRTMAX | 1,067 | 0 | 0 |
| its trap has `exit 143` as a second line | SIGRTMAX | 920 | 0 | 13 |
| both | SIGTERM | 1,064 | 0 | 23 |
| **both, and backquotes in place of `$(...)`** | SIGRTMAX | 1,805 | 0 | 0 |
| | SIGTERM | 1,822 | 0 | 0 |

The second line also ends a script in which the function fails for another reason, such as `FUNCNEST=1`.
Now and then bash warns of a "bad value in trap_list", for a signal that came just before it was ignored. That does no harm.

**The tests.** `test_further_signals_neither_cost_a_script_its_trap_nor_let_it_go_on` and
`test_a_script_does_not_go_on_if_the_preludes_own_trap_fails` in `tests/agent/shim/test_traps.py`. Both fail without the change.
