# A login node's `srun` gave a new job the variables of an old one

An independent test of the fixes found it. The login node's deputy had caused it. The caller's variables were laid over the job's, so after
`unset SLURM_JOB_ID` in an allocation, tasks got that allocation's nodes. A new job's own `SLURM_` variables now prevail.

`tests/slurm/test_srun_anywhere.py`: `test_a_new_job_s_tasks_have_no_variable_of_an_earlier_allocation`.
