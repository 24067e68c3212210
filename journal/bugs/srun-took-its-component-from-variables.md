# `srun` mixed up the components of a heterogeneous job

An independent test of the clients found these. `srun` swapped its own variables to lay out a step in a component, and swapped them back too early. It now passes a `Component` as a value.

| what showed | the fix |
| --- | --- |
| `-o %j.log` gave all components one file, and each step emptied it. | A task knows its component's number. `%n` counts on through the components. |
| A script's `HEAD` was replaced by its `HEAD_HET_GROUP_1`. | Only Slurm's and Hocket's names describe a component. |
| `sbcast` copied only to the first, and exited with 0. | It copies to all, and `--jobid` can name one. |
| `srun --input=none a : b` hung. | The option is handed on, and each piece that wants input gets it. |
| `srun --jobid=12+1` gave a traceback. | A shim is called at its port unless it has named a socket. |
| A task in a later component needed credentials to requeue its job. | The set's number names its own job too. |
| `hostname` there did not match the node list. | Its stand-in script carries the real one's cues. |
| `scontrol write batch_script 12+1` gave that stand-in. | The scheduler answers with the first part's script. |

The stand-in is part of the submission. So a heterogeneous job that 0.5 submitted is another job to a retry of its key by this release.

`tests/slurm/test_components.py` has a test for each. `test_the_variables_and_the_steps_are_slurm_s` compares the files, the variables and the input with a real Slurm.
