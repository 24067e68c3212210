# Joining a tenant held a user's earlier jobs for ever

**Found by** an independent test of the check of rights at each start, which caused it.

**Cause.** A tenant's member may submit to no open tenant. That rule was also applied to her accepted jobs under `default`, though nothing had been taken from her.

**Fix.** It holds only at submission (`rights.check_tenant`). A start is barred only if the job's tenant has members and she is not one, or is closed.

**Test.** `test_joining_a_tenant_takes_nothing_from_earlier_jobs` in `tests/scheduler/core/test_rights.py`.
