# srun succeeded though its result was lost

**How it showed.** `srun gen >data && publish` on a full disk printed an error and went on to publish. An independent tester
of the clients found it.

**The cause.** It treated its own standard output like a file of `--output`, whose loss must not cost the job.

**The fix.** The tasks still run to their end, but if that stream could not be written, `srun` exits with 1. The files of
`--output` are as before.

**The test.** `test_srun_fails_if_its_own_output_is_lost` in `tests/slurm/test_srun_streams.py`.
