# A tenant's counters fell, so Prometheus added all its usage again

**How it showed.** In an independent test of the operator's tools, a restore took `hocket_tenant_accelerator_seconds_total` from 1,200 to 1,197, and `increase` over
a minute rose from 163 to 1,423. `(others)` also fell when one of its tenants got a quota. 0.3 did the same.

**The cause.** The counters were the ledger's totals, and Prometheus takes any fall for a new start from 0.

**The fix.** Each replica counts only rises, from when it first read the state, under each tenant's label of the moment. Keeping a tenant's earlier usage under `(others)`
would not have done by itself, since that would fall at the next restart.

**The cost.** A counter no longer shows all usage since the site began, and misses what was used while its replica was down. The manual's query takes the most of any replica.

**The tests.** The last two in `tests/scheduler/api/test_metrics.py`.
