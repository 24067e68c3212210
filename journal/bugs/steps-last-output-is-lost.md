# A step's last output was lost in a pause or a cut

**How it showed.** If a job ended while a step's server was paused or cut off, the step's last lines were nowhere, and nothing said so. If only `srun` stalled, a good save was shown as `lost`. An independent test of the known issues found it.

**The cause.** The step's shim waited 2 s and left with its events. The first shim killed `srun` without a word, or took the step's end for the loss of a server.

**The fix.** A shim that owes output waits up to a minute within its deadline, then writes it to its log and reports the loss. One that must kill `srun` says so in the script's output and its exit. Once the script is held, a lost step decides nothing, since its own server reports how it ended.

**The test.** `test_output_that_srun_never_gets_is_in_the_log_and_its_file_says_so` in `tests/end_to_end/test_ending_steps.py`. Also `test_slow_srun.py` there.
