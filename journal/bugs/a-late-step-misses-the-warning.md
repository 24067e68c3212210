# A step that was added late missed the job's warning

**How it showed.** One run of the suite failed: a script had left a monitor running through `srun`, and its job outlived it by two minutes. One server's monitor had not been warned.

**A wrong guess.** We blamed the test, whose shell could take a signal as it forked. A version with no such window failed too: 3 times in 114, and twice in 114 at 22aab3e5.

**The cause.** `srun` passed the warning to the steps that it knew at that moment. A step can run, and the script can see that and end, before its start has been answered.
The job then kept its servers for its whole grace.

**The fix.** `srun` remembers the warning for later steps, as it already did for other signals.

**The test.** `test_each_step_is_warned_once_whenever_it_was_added` in `tests/slurm/test_late_steps.py`.
