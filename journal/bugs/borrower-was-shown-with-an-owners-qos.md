# A borrower was shown with an owner's QOS

An independent test of the clients found it. After `hocket submit --borrow` of a script with `--qos=normal`, `scancel --qos=normal` cancelled a borrower.

**The cause.** Lists show a borrower's `SLURM_JOB_QOS`, whether or not that name made it borrow.

**The fix.** If it did not, the job's QOS is `borrow`. A job that a client of 0.5 submits is as before.

**The test.** `test_a_borrower_is_not_shown_with_the_qos_of_owners` in `tests/slurm/test_true_fields.py`.
