# A former member went on using her tenant, and a borrower needed none

**How it showed.** After a user was taken out of a tenant, her array kept starting in its reservation and at its priority. And with `hocket quota default 0`, a user of no tenant got the whole cluster by `--borrow`. An independent test of users' rights found both.

**The cause.** Membership had two copies of its rule, for submissions and for releases, and none for starts. The closed default tenant counted on a quota, which borrowers do not have.

**The fix.** `core/state/rights.py` says whether a user may run a job: by its credentials, its tenant and the user's failed prologs. Submission, the queue, the validator and the end of standby all ask it. A job that may not start is held, so the planner does not see it. The hold for a tenant ends by itself when the right is back, because `hocket members` replaces a whole list, and a slip there should be easy to undo.

**The cost.** Someone who is tied to a tenant also has their waiting jobs under `default` held, since they could not submit those now.

**The tests.** `tests/scheduler/core/test_rights.py`.
