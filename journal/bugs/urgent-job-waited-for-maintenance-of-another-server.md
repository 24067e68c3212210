# An urgent job waited for the maintenance of a server that it did not need

**Found by** an independent test of [the fix for stops before the calendar closes](preempted-for-a-job-that-the-calendar-then-shut-out.md).

**How it showed.** One of a training's three servers was about to close to an urgent job of one server. The job stopped nobody until it had closed.

**Cause.** A job could be stopped only if all its servers would stay open during its save.

**Fix.** A higher priority counts on those that stay open, as it does if the others are closed already.

**Cost.** None known.

**Tests.** `test_a_wide_job_is_stopped_for_those_of_its_servers_that_stay_open`.
