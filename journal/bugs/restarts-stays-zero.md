# `scontrol show job` counted no requeue

An independent test of the clients found it. A script that bounded its requeues by `Restarts=` never ended, since that showed only restarts that a failure had used.
It now has the number in `SLURM_RESTART_COUNT`.

`tests/slurm/test_answers.py`: `test_a_script_can_look_up_its_path_and_its_restarts`.
