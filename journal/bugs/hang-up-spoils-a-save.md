# A terminal's hang-up spoilt a save

**How it showed.** Under `srun --pty bash run.sh`, `scancel` gave the tasks of the script's own `srun` SIGHUP beside SIGTERM, which killed their save. An independent test of stops found it.

**The cause.** The job's end hung up the terminal, and `srun` passed that on.

**The fix.** A shim that is held for its job's end takes no SIGHUP for the job's own steps.

**The test.** `test_an_srun_whose_terminal_hangs_up_in_the_grace_spoils_no_save` in `tests/end_to_end/test_ending_steps.py`.
