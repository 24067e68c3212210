# A heterogeneous job that ran out of time was COMPLETED

An independent test of the clients found it. A trainer in a later component saved at the limit and exited with 0. `srun && publish` published half a model, and `afterok` ran. The same followed a cancellation or a requeue that reached the script's server last.

Each component is a job with its own clock and shims, and no shim of one holds back a script in another. Now a later component's shim voids every step that still runs at its end. `srun` then waits, until the component leaves the script's list of parts or the script is signalled. The scheduler keeps that list unchanged while the script is to end too. See [the design](../how-a-set-ends.md).

It costs time only: if the script's agent is away, `srun` waits for it.

`tests/slurm/test_ends_of_components.py`: `test_nor_if_its_script_is_the_last_to_hear` forces the order. `test_it_publishes_nothing_at_its_time_limit` cannot, so `test_the_script_is_told_only_of_a_part_that_it_is_to_outlive` in `tests/scheduler/core/test_ends_of_sets.py` has the rule for limits.
