# A restore killed a gang in the middle of its save

**How it showed.** After the backup a job of two servers was told to save. Task 1 left at once, and task 0 wrote for 45 s. The restore
had task 1 as lost, and killed task 0 after 19 of 46 lines. An independent tester of the operator's tools found it. It was also a known
issue that a restore killed a gang whose [finished task](restore-kills-a-finishing-gang.md) no agent remembered.

**The cause.** A task that was missing at the first report after a restore stopped its job, unless its agent remembered a success.

**The fix.** Such a task no longer stops a running gang. It is judged last, as lost, once the others have ended by themselves
(`Job.forgotten_task`, which is new). So the job never succeeds on a guess. If the task had failed, the forgotten log has most likely
told the others to stop already. Agents also remember exits for a save, so that the stop is recorded as it went.

**What it cost.** If the task was lost with its disk while the scheduler was away, the others wait for it until their own timeout, the
time limit or a cancellation. The job's history says so. A job whose command runs once is stopped as before, since its other tasks never
finish by themselves. So is one that the backup has as `starting`, since the missing task may never have begun.

**The tests.** `test_a_save_goes_on_though_one_task_had_left_for_it` and its neighbours in `tests/scheduler/core/test_restores.py`, and
`test_a_new_registration_tells_of_a_gang_s_task_that_left_to_save` in `tests/agent/core/test_state.py`.
