# A submission that could not be printed passed for refused

**How it showed.** `hocket submit >>jobs.txt` on a full disk exited with 1 and named no job, though the job ran. So did `sbatch`,
and `submit --follow | head`. An independent tester of the clients found it.

**The cause.** Only refusals were guarded after the acknowledgement, and the first print was not.

**The fix.** All that follows an acknowledgement is guarded. A failed write gives 75 and the job's number, and a failed complaint
does not change that code.

**The test.** `test_a_full_disk_does_not_make_a_submission_pass_for_refused` in `tests/slurm/test_as_slurm.py`.
