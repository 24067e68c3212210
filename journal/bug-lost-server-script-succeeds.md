# A batch job that lost a server succeeded half trained

A script ran `srun python train.py` on two servers and ended with `echo`. Its second server died, or was shut down while
the trainers saved and left with 0. The job was shown as succeeded, used no restart, and its dependents started. An
independent check met the same with a shutdown, and `srun train && publish` published half a model.

Once the script had exited with 0, the scheduler disregarded every other server, as if it had only waited for steps.
Nothing recorded that it had had work. In a shutdown, the second shim also gave `srun` its tasks' exit codes as if they
meant something.

A process that starts steps now tells the job's first shim when they are open, over, refused or lost. A lost step ends
the job, and `srun` waits until the script has been signalled. A shim that is being shut down gives a step's output, and
then says that it is lost. [One table](../docs/outcomes.md) judges these facts: a lost server is disregarded only if no
step was open or cut short. It costs two more TLS connections for each `srun`, a new request to shims (`tell`), and new
fields in an exit and in a job's record. A script can no longer try again by itself after a step that was lost, and one
that leaves `srun` in the background needs its servers to the end.

`tests/slurm/test_outcomes.py`: `test_a_script_that_loses_a_server_goes_no_further_and_runs_again` and
`test_a_step_that_the_script_never_saw_end_keeps_it_from_covering_a_lost_server`. The table's rows are in
`tests/scheduler/core/test_verdicts.py`.
