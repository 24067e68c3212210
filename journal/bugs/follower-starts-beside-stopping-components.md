# A job that depended on a heterogeneous job started while its components were stopping

It was a documented limit. The dependency named only the script's part. It now also has `afterany` on each other component, and each counts towards the 256 dependencies of a job.

`tests/slurm/test_ends_of_components.py`: `test_a_follower_waits_for_its_last_task`.
