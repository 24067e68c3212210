# Two jobs waited for each other's claim on a quota

With two pools, fair share and quotas, a tenant that held nothing had a job in each pool. Either fitted its
quota, and both pools had idle servers. Neither started for days.

Each pool merged its own claims with a shortened list of the others', of all tenants together, as if the lists
were sorted by age. Under fair share they are not. So the result depended on other tenants' jobs, and each
pool found that the other's job went first.

Claims are merged tenant by tenant, from the same whole lists for every pool, and only then shortened. So all
pools go by one order. It costs nothing.

`tests/scheduler/queueing/test_features_together.py::test_jobs_in_two_pools_do_not_wait_for_each_others_claim_on_a_quota`.
