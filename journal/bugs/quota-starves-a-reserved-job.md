# In a reservation, a tenant's small jobs starved its large one under a quota

**How it showed.** The large one never started while any small one waited. An independent test of the running system found it.

**The cause.** An earlier fix let a reserved job keep room only if it had quota, and it claimed quota only if it had room.

**The fix.** One that lacks quota holds back its own tenant's later jobs in that reservation. It still claims none from the common queue
until it has room, or a long queue in a small reservation would take the whole quota.

**What failed.** At first it held back even those that would be gone before it had room. An independent test of the fix found that.

**The test.** `test_small_jobs_do_not_starve_a_large_one_in_a_reservation_under_a_quota` in `tests/scheduler/queueing/test_starving_jobs.py`.
