# A subshell went on while `script` was leaving

**How it showed.** A review stopped a job in which a background subshell waited for a trainer under `script` to vanish. The
subshell went on to its next command.

**The cause.** Such a subshell was ended together with the shell that started it. Since [an earlier fix](script-loses-its-record.md),
that shell waits two seconds for `script` to leave, and the trainer has vanished by then.

**The fix.** The subshells of the wrappers around `script` are ended before it is told to leave.

**The test.** `test_no_onlooker_goes_on_while_a_terminal_leaves`, in `tests/agent/shim/test_wrappers.py`.

**Again.** That test then failed once, under a load of 200 on 32 cores. A developer found two gaps, either of which would explain it. The trainer vanishes with its
innermost wrapper, and an outer one's subshells were ended only at the shim's next look. And one that blocked the signal, as bash does while it forks, was
spared as if it had a trap. Now they are ended first, out to the nearest script with a trap, and only a handler spares one. The test that
forces both is `test_an_outer_scripts_onlooker_is_ended_before_the_trainer_vanishes`, in `tests/agent/shim/test_saving_races.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_saving_races.py` and `test_no_onlooker_goes_on_while_a_terminal_leaves`.
