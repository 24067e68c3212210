# srun lost the output of tasks whose peers never started

An independent check found that a script's file lacked all that one task had printed, when the task on another server
never started.

`srun` read nothing until every task had started, and an error closed them all unread.

It now follows each task from its own start. After a step is lost it follows the others to their end, so they keep their
grace. After one has failed to start, the others get 10 s, by which `srun` fails later than it did.

`tests/slurm/test_outcomes.py`: `test_output_is_passed_on_while_another_task_cannot_start` and
`test_the_other_tasks_keep_their_grace_when_a_step_is_lost`.
