# After a restore, `cancel --state pending` killed running jobs

**How it showed.** Trainings that had begun after the backup were ended. An independent test of the running system found it.

**The cause.** A restore holds such a job, and the filter went by that state alone.

**The fix.** A held job that an agent runs is spared. Until every server has reported, such a cancellation is refused for the jobs that a restore holds.

**The test.** The two on cancelling in `tests/scheduler/core/test_tenants_outages_and_restores.py`.
