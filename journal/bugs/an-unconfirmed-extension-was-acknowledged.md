# An extension was acknowledged, and the job then failed at its old limit

**How it showed.** A review of the known issues listed it. A server was cut off, so its shim kept the old limit. The answer had a note, but the command exited with 0.

**The cause.** The log's answer stood for a change that only the shims can make.

**The fix.** If the old limit would end the job for good, the outcome is `unknown` until every shim has the new one. The client keeps trying, and exits with 75 if none of its tries finds that. So does a try that finds the job already ended at the old limit. A shorter limit, and a job that would only be requeued, keep the note.

**What stays.** That job still ends at its old limit. A shim that hears nothing cannot tell a missed extension from none. If it froze the job to ask later, every job that reaches its limit during an outage would outlive it, and miss its `--signal` and its grace.

**The tests.** `test_it_is_not_acknowledged_while_the_old_limit_could_end_the_job_for_good` in `tests/scheduler/core/test_extensions.py`, and `tests/end_to_end/test_extensions.py`.
