# A revocation holds the jobs that it voids

**Problem.** `hocket revoke` shut a person out of the API, but their queue went on starting, with
its arrays, dependents and restarts. The state did not know which credentials had submitted a job.

**Options.**

| design | verdict |
| --- | --- |
| Cancel the jobs | Loses the queue of somebody who only lost a laptop. |
| Hold all of the user's jobs when the entry is applied | A restored log is told old revocations again, which would hold jobs of newer credentials. It also misses a submission that was authenticated just before. |
| Compare the job's date with the revocation's | The file is copied by hand, so a void certificate can submit after the revocation's date. Kept only for jobs of earlier releases, which recorded nothing better. |
| **Record the role and the date of issue in the job** | Exact, in one field. Chosen. |

**Safety does not wait for the sweep.** Entering the queue, placement and the end of standby each
ask `is_revoked`. So the entry only lists the user's jobs on the agenda, which marks them in steps.
A release carries its own credentials' date too, or a revoked operator's last request could free a job.

**A wrong guess.** An array's queued elements were first left to the agenda. That broke the
invariant that a held array has none, so they are held with it, as by `hocket hold`.

**A trade.** A job on one server has no standby, so its order may be on its way to an agent that is
away for hours. It is withdrawn. If it had in fact begun, unreported, that attempt is ended.

**Cost.** With 100,000 queued jobs of one user, in one run on a busy machine, listing them took the
entry 48 ms of processor time. That grows with the user's jobs, up to the limits of the queue and
the history. 499 further entries held them, at a median of 4 ms and at most 12.
