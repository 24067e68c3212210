# No command ended a gang that a restore had forgotten

**How it showed.** One of its servers was fenced, and it kept the other for ever. `hocket cancel` knew no such job. An independent
test of the running system found it.

**The cause.** A cancellation needed a job that the state has.

**The fix.** `hocket servers` names such jobs, and their users and operators can cancel them. A fence still does not end one: its
task there may have finished, and a guess must not end a job.

**The test.** `test_its_user_can_cancel_it_also_where_it_is_heard_of_later` in `tests/scheduler/core/test_forgotten_gangs.py`.
