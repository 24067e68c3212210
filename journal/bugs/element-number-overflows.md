# An element's `SLURM_JOB_ID` overflowed after a restore

**How it showed.** `$((10000 + SLURM_JOB_ID % 20000))` gave a negative port. An independent tester of the operator's tools found
it.

**The cause.** The number is the array's times ten million, and a restore gives arrays numbers of 13 digits. That is above 2**63.

**The fix.** Only the array's last 11 digits count. No number changes at a site that was never restored.

**The test.** `tests/agent/test_batch_variables.py`.
