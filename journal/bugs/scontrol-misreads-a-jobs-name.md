# `scontrol release JobId=12` failed after it had released the job

**How it showed.** It exited with 75 for a job "JobId". `Name=12` released job 12. An independent test of the clients found it.

**The cause.** Every word was split at its equals sign.

**The fix.** `JobId=` is read, and other keys are refused, as is another cluster in `SLURM_CLUSTERS`.

**The test.** `test_scontrol_reads_how_a_job_is_named` in `tests/slurm/test_changes.py`.
