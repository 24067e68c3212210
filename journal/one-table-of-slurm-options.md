# One table of Slurm's options

## The problem

Beside Slurm 22.05, Hocket often did something else and showed success. `sbatch` and `srun` each had a short list of options, and
no input variable was read. A refused `srun` printed an error, the script went on, and the job succeeded. `--exclusive` reported one
core, and 192 tasks went on one server of 96 cores.

## What was chosen

| question | tried or weighed | chosen, and why |
| --- | --- | --- |
| The list | Debian's and conda-forge's Slurm are both 22.05 | Its manuals, with the options in the source of 27.05 and of Pyxis: 138 of `sbatch`, and 165 of `srun`. Refused ones must be listed too, or a shortened name would be taken for another option |
| The parser | `getopt` has no optional values before Python 3.14. `shlex` treats `#` and `\` otherwise than Slurm | Our own, of about 70 lines |
| A refused step | Ending the job at once would skip a script's clean-up | `srun` notes it in a file, and the shim turns an exit with 0 into a failure |
| Seeing it early | A search for `srun` would refuse here-documents, comments and branches that are never taken. A shell parser would be a new dependency of every client | A small reader that refuses only a step that is sure to run, and warns of others |
| A task's GPUs | `srun` was to cut them from its own `CUDA_VISIBLE_DEVICES`. That was wrong: UUIDs differ by server | `srun` sends places, and each shim names them |

Of 330 scripts of BigScience and of AWS's awsome-distributed-training, with their partitions and constraints left out, 256 are accepted.
56 need `--reservation`, 9 `--mpi=pmix`, 8 `srun --container-image`, and 1 a type of GPU. They were not run, and a step whose options are in a variable is judged only when it runs.
The reader found every line that begins with `srun`.

## Beside a real Slurm

After 84 chosen lines and 176 steps, `python -m tests.slurm.comparison` tried generated combinations of options. Of 120 new ones, 110 agreed in
nodes, variables and the sums of cores and GPUs. Hocket refused none that Slurm took. These differences were kept:

- With `-N2 -n4`, Slurm put 3 and 1 tasks on idle nodes. Its split depends on what is free, and Hocket's servers are whole, so Hocket gives 2 and 2.
  Without `--nodes` both fill nodes in turn.
- Hocket accepts some lines that Slurm refuses, such as `--gpus-per-task` with no count of tasks.
- Slurm 22.05 gave fewer cores than `--mincpus` when tasks and GPUs were counted too. Hocket gives them.
- With `--ntasks-per-node=8 --gpus=12` it said 8 tasks, on 2 nodes. Hocket says 16.
- `--cpus-per-gpu` counts the one GPU that a job gets unasked.
- `--export=NONE` does not carry over to `srun`. Under Slurm the tasks then find no program.

Two wrong guesses: `--exclusive --gres=gpu:2` gives all 8 GPUs, not 2, and `#` begins a comment even within a word.
Slurm does not start if its only partition is named `default`.

## Wide steps

Laying out 8 tasks a server, and building all requests, with no network. Single runs on a busy machine:

| | servers | layout | requests | one request |
| --- | --- | --- | --- | --- |
| before | 1,024 | 1.0 s | 2.6 s | 124 kB |
| with short lists, shared variables sent once, and no copy of the environment for each task | 1,024 | 3.1 s | 1.1 s | 3.8 kB |
| the same | 4,096 | no end in 25 s | | |
| and with neighbouring locks | 1,024 | 0.19 s | 0.22 s | 3.8 kB |
| the same | 16,384 | 3.2 s | 5.1 s | 7.0 kB |

The kernel searches a file's whole list of locks for each new one, so the layout grew with the square. Locks that lie side by side are merged.
