# `compare` said that Hocket loses 40 where it gains 3

The opening of `hocket compare` said that, if no job may be stopped, Hocket loses the work of 40 accelerators.
With `--no-stops`, which is that very case, it said that it gains 3.

Hocket without stops was set against tuned Slurm with stops.

That sentence uses the best of Slurm's settings that stop no job, and names it. It also says so if Hocket then
breaks the wait guard. It costs nothing, since those runs were made already.

`tests/sim/test_conclusion.py::test_hocket_without_stops_is_set_against_slurm_without_stops`.
