# A restore killed a gang of which one task had finished

**How it showed.** Task 1 ended well after the backup, while task 0 was still writing the model. The restore failed the job, and
killed task 0. An independent tester of the operator's tools found it.

**The cause.** The agent had forgotten that exit, so the task counted as lost.

**The fix.** An agent remembers the last 16 tasks of gangs that ended well, and tells them when it registers (`Status.finished`,
which is new). [It keeps them on its disk too](restart-forgets-a-finished-task.md).

**The test.** `test_a_restore_spares_a_job_whose_other_task_has_finished_since_the_backup` in
`tests/scheduler/core/test_restores.py`, and `test_a_new_registration_tells_of_a_gang_s_task_that_ended_well` in
`tests/agent/core/test_state.py`.
