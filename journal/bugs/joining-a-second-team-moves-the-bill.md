# Joining a second tenant moved a user's bill, with no word

**Found by** an independent test as a new user.

**Cause.** A job that named no tenant went to the first one in `ledger.members` that had its user. That order is the one in which tenants first got members, which nothing shows.

**Fix.** A user's account keeps the tenant that they had while they had only one. With several, and no such record, submission asks. The migration keeps what 0.5 would have chosen for each user who has submitted.

Asking every user of several would have been simpler, and would have broken their scripts on the day that an operator added them to a team.

**Tests.** `test_a_user_s_tenant_never_changes_by_itself` and the next, in `tests/scheduler/core/test_admission.py`.
