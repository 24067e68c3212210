# After an upgrade, a job with `--requeue-at-limit` and no checkpoint failed at its next limit

**How it showed.** Format 1 accepted such a job, and renewed it whenever its trainers left well. After the upgrade it saved, was shown as `unconfirmed`, and
failed for good. An independent tester of the operator's tools found it.

**The cause.** The demand for evidence applied to jobs that were accepted before it, and nobody can add a checkpoint to a job.

**The fix.** An `unconfirmed` stop at the limit renews the job, in entries of format 5. No new job is affected, since such a submission is refused.

**What it cost.** Such an old job that saves nothing goes round until it is cancelled, as it did before, though its stops now say that nothing is known.
It looks the same as one that saves, and failing that one is the greater harm. A test that put such a job straight into the log expected it to fail, and was changed.

**The test.** `tests/scheduler/core/test_renewal_across_an_upgrade.py`.
