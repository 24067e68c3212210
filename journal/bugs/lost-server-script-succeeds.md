# A batch job that lost a server succeeded half trained

A script ran `srun python train.py` on two servers and ended with `echo`. Its second server died, or was shut down while
the trainers saved and left with 0. The job was shown as succeeded, used no restart, and its dependents started. An
independent check met the same with a shutdown, and `srun train && publish` published half a model.

Once the script had exited with 0, the scheduler disregarded every other server, as if it had only waited for steps.
Nothing recorded that it had had work. In a shutdown, the second shim also gave `srun` its tasks' exit codes as if they
meant something.

A process that starts steps now tells the job's first shim when they are open, over, refused or lost. A lost step ends
the job, and `srun` waits until the script has been signalled. A shim that is being shut down gives a step's output, and
then says that it is lost. [One table](../../docs/outcomes.md) judges these facts: a lost server is disregarded only if no
step was open or cut short. It costs two more TLS connections for each `srun`, a new request to shims (`tell`), and new
fields in an exit and in a job's record. A script can no longer try again by itself after a step that was lost, and one
that leaves `srun` in the background needs its servers to the end.

`tests/slurm/test_outcomes.py`: `test_a_script_that_loses_a_server_goes_no_further_and_runs_again` and
`test_a_step_that_the_script_never_saw_end_keeps_it_from_covering_a_lost_server`. The table's rows are in
`tests/scheduler/core/test_verdicts.py`.

A review found three cases that this fix judged too harshly. An `srun` that was suspended for two minutes in a shell
with a terminal ended the whole shell, so a lost step no longer does that. An `srun` that a finished script had left in
the background ran on unwarned on its other servers for the whole grace, where a time limit or a shutdown could take
the success away. It now asks the first shim why it was warned, with a new kind of news, and passes the warning on, with word that the limit
no longer fails the job. And
a stop that came then told those tasks to save, which made the job run again. The tests are
`test_a_lost_step_does_not_end_a_shell_that_has_a_person_at_it` in `tests/agent/shim/test_outcome.py`,
`test_a_monitor_that_a_script_leaves_running_is_warned_on_every_server_at_its_end` and
`test_a_monitor_that_outstays_the_time_limit_does_not_fail_a_script_that_had_finished` in `tests/slurm/test_outcomes.py`,
and `test_what_a_finished_script_has_left_running_is_not_told_to_save` among the table's.
