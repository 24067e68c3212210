# An eviction passed over scripts with their own signal

**Found by** a review of evictions, and an independent test of Slurm's scripts. A trainer under `srun wrapper.sh` saved nothing. Nor did a script that saved only in its trap on `--signal=B:USR1`.

**Cause.** Only a task with no shell above it got the signal, and only traps on TERM and EXIT run, for fear of a successor beside the requeued job.

**Fix, of the first.** A task's program under shells gets the signal if it catches it. One that catches it for another purpose, and stays, holds its servers for the whole grace.

**Tried for the second, and undone.** Commit 0101c6df ran the trap on that signal in TERM's place, after the trainer had left, and refused a submission from there. But such a trap is written for the time limit, while the trainer lives. An independent test of that fix lost the work of two jobs that 0.5 runs to their end:

- The trap was `touch STOP`, for a trainer that polls. The file stayed, the next attempt stopped at its first step, and the job "succeeded".
- The trap was `sbatch successor; scancel $SLURM_JOB_ID`. The first was refused and the second obeyed, so the chain was gone.

That is worse than repeating the work since the last checkpoint. So this half is still open, and a script should trap TERM too.

**Tests.** `tests/agent/shim/test_evictions.py`. `test_no_word_for_the_trainer_is_left_behind_to_end_the_next_attempt` shows the failed try, and `test_a_script_that_saves_only_in_its_trap_on_that_signal_is_told` is expected to fail.
