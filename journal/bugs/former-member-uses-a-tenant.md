# A user who had been taken out of a tenant still used its priority

**How it showed.** They raised a held array to it, and released that into its reservation. An independent test of the running system found it.

**The cause.** Only a submission looked at the members.

**The fix.** So do a user's release and raising of a priority. Jobs that were already queued or running go on, as under a lower quota.

**The test.** The two on a former member in `tests/scheduler/core/test_tenants_outages_and_restores.py`.
