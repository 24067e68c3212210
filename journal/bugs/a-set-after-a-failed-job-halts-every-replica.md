# A set that depended on a failed job halted every replica

**Found by** an independent test of the core. One `sbatch` did it, and the replicas halted again after each restart.

**Cause.** The dead dependency cancelled the first part before the others were stored. That dropped the environment that they share, and counting it for the second part raised. The generator had never given a set both an environment of its own and a dead dependency.

**Fix.** All parts are stored first. For the kind, an entry that raises is now [voided](../voiding-an-entry.md).

**Tests.** `tests/scheduler/core/test_sets_that_can_never_start.py`. `tests/scheduler/generated/pairs.py` submits every pair of fields beside a job in each state, and finds this bug if it is put back.
