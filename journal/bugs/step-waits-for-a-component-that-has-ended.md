# An `srun` waited for ever for a component that had ended

An independent test of the clients found it. It looked at the list of parts once. It now looks at each turn of a wait, for GPUs or for a shim, and the step is refused.

`tests/slurm/test_ends_of_components.py`: `test_the_script_outlives_one_component_but_its_steps_there_fail`.
