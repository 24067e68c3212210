# `scancel 12.0` killed two steps

An independent test of the clients found it. Each server counted steps in its own file, so a driver on the second node and its worker were both step 0.

An `srun` on another server now takes its number from the first server's shim, which counts in the same file as the script's. That costs it one request. A first try gave that request a word of its own, which a shim of 0.5 would have taken for a refused step, so it is a flag of the old question. An `srun` inside a later component cannot reach the script's shim, so its numbers begin at a million times the component's index.

`tests/slurm/test_components.py`: `test_steps_are_numbered_by_the_job_wherever_they_start`.
