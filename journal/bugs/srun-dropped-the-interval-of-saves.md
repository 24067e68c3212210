# `srun` dropped the interval of saves

An independent test of stops found that `--env HOCKET_SAVE_EVERY_S=900` turned periodic saves off in `srun`'s tasks.
`own_variables` left the variable out, so `srun` took it for one that the script had unset. It now counts as the job's own,
and is passed on to its steps. `tests/gate/test_what_a_save_needs.py` shows it.
