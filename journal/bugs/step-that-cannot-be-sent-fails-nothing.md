# A step that could not be sent left its job a success

An independent test of the clients found it. A command of over 256 KiB, a word that is not UTF-8, or a script that had emptied /dev/shm started no task. The script went on to its last line, and `afterok` ran.

`srun` noted only the refusals that it listed. Now it notes every error that keeps a step from starting, but for the job's end, a lost server and a signal to itself. Those steps still do not run, as they would under Slurm: the job fails, and says why.

`tests/slurm/test_outcomes.py`: `test_a_step_that_cannot_be_sent_fails_the_job`.
