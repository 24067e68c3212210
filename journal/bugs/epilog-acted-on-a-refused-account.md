# An epilog acted on an account that the agent had refused

**How it showed.** A person named `root` submitted a job, which rightly failed. Its epilog got `SLURM_JOB_USER=root` and no id, and deleted root's files. An independent test of the servers found it.

**The cause.** Every refusal of an account was taken for a missing one, and the hook then got the person's name, even if that was mapped to another.

**The fix.** No hook runs for an account that is refused, or for a missing one whose name is a number. For any other missing account the hooks still run, since a prolog may make it, and they get the mapped name.

**The test.** `test_no_hook_is_told_of_an_account_that_the_job_may_not_use` in `tests/end_to_end/test_hooks.py`.
