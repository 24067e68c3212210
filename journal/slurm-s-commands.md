# Running Slurm's scripts, submitit and Hydra unchanged

`hocket submit job.sbatch` used to ignore the `#SBATCH` lines, and run the script's body on every accelerator. People who
tried Hocket as Slurm users would not move for that reason, among others. Most of their jobs come from a script, from
submitit, or from Hydra by way of submitit.

## A plugin, or Slurm's commands

| option | what it leaves to the user |
| --- | --- |
| A submitit plugin | `AutoExecutor` finds it, but ignores every `slurm_partition` and `slurm_setup`. Code that names `SlurmExecutor` or `cluster="slurm"` misses it, and Hydra's `submitit_slurm` does just that. Code that reads `SLURM_` variables needs those anyway. |
| A plugin that replaces submitit's Slurm classes | Nothing, until submitit changes a private method. It does nothing for scripts or Lightning. |
| `sbatch`, `srun`, `sacct`, `scancel` and `scontrol` (chosen) | One command, to put them on the `PATH`. |

submitit writes a batch script and calls those five. Scripts need `srun` and `scontrol` in any case, so the other three cost
about 200 lines, and no line of Hocket imports submitit. We read its source to decide, and built no plugin. The commands are links
to `hocket`, and are made on request: as installed programs they would hide a real Slurm's during a move.

## Where each part lives

The client reads the `#SBATCH` lines, so the scheduler knows only the script and a few flags. The shim puts the script in the
job's `/dev/shm`. As an argument of `bash -c` it would have shown its API keys to anyone with `ps`.

A script gets none of torchrun's variables. submitit's `TorchDistributedEnvironment.export()` raises an error if they are
set, and much code looks for `RANK` before `SLURM_PROCID`.

Steps side by side share out GPUs by locks on one file. All of a job's sruns run on its first server, so that needs no
server process, and a killed srun frees its GPUs.

## `--signal` and `--requeue`

We first meant to map them to what Hocket had, and each mapping gave a wrong answer:

- `--signal=USR1@90` as a shorter limit with 90 s of grace. A job that finished in those 90 s would have failed, a cancellation
  would have made it save, and the signal would have killed the script's shell. It is now a signal that ends nothing.
- `--requeue` as restarts would run a script again after its own bug. As `--stoppable` it would claim that the script saves
  on a signal. It now allows restarts after a lost server alone.

## What real scripts showed

Our first tests passed, on a lab that uses loopback. Then we ran scripts as people write them, on a lab with network
namespaces, and found four faults.

| script | what went wrong | now |
| --- | --- | --- |
| Lightning's, with automatic requeueing | `scontrol requeue` called the API, which the job could not reach. It would also fail with no shared home, or with the scheduler away at that moment. | The job writes to a file that its shim watches, and the request travels in the task's exit. Four processes on two servers saved at step 182, and went on from there. |
| The same, which begins `#!/bin/bash -l` | Debian's profile replaced the `PATH`, and `srun` was not found. | A login shell gets the folder again after its profile. |
| PyTorch's, with `--rdzv_backend c10d` | torchrun compares the endpoint with its host name. Where servers are reached by other addresses, none took itself for the host, and all waited. | `srun` gives torchrun defaults for both. Not on loopback, where torchrun needs none and the same test hung with them. |
| `srun yes \| head -1` | srun dropped what it could not write, and never ended. | It ends on a closed pipe. |

## Costs

On one machine with a load of about 30 on 32 cores:

| | runs |
| --- | --- |
| `sbatch` of an array of 1,000 | 0.22, 0.23, 0.23 s |
| `sacct` of that array | 0.28, 0.27, 0.24 s |
| `srun true`, four tasks on two servers | 0.21 to 0.25 s, in five runs |
| 100 MiB of one task's output, through srun to a file | 1.45, 1.58, 1.46 s |

All of a step's output passes through one srun, so about 65 MiB a second is the most for the whole step. Nothing here was
compared with a real Slurm: what Slurm does was taken from its manual and from the code of its clients.
