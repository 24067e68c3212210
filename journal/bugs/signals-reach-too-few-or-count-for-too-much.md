# Three faults of `scancel --signal`

An independent test of the clients found them.

- Ending an onlooker's step with `TERM` failed a training that later finished. The shim now judges only the job's own steps.
- `--full` missed a program whose parent had exited. The shim now looks for the script's group among all of its own descendants.
- One silent server kept the signal from all later jobs of the list, since that passed for an outage. `scancel` now goes on if the scheduler answers. Each job on a silent server still delays the later ones by 15 s.

`tests/slurm/test_signals.py`: `test_an_onlooker_that_is_told_to_end_is_not_judged`, `test_full_reaches_a_program_whose_parent_has_exited` and `test_a_silent_server_keeps_no_other_job_from_its_signal`.
