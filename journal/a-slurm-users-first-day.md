# A Slurm user's first day

**The problem.** Batch scripts, arrays, shells, limits, pools and fair share were built side by side, and each was tested
by itself. Nobody had used them together. So an independent check began from a fresh clone with no `.venv`, and an empty home
folder. It was one reader, once, who had also seen some of the code. It shows stumbles, and not how common they are.

## What was tried

`make demo` took 3 minutes from the clone, and its mean loop was 1.13 times longer running free than timed. Then came the
tutorial, and on a lab with two pools: a script with `srun` over two servers, an array, dependencies, `update`, `hold` and `release`,
`shell` in a real terminal, `exec`, `--output`, a failing job of 16 processes, `--memory`, fair share, estimated starts, submitit and
Hydra, and six pages of the dashboard. Over 50 of the commands were mistakes made on purpose.

Nothing was lost, no answer was wrong, and nothing printed a traceback of ours. Most mistakes got one line that said what to do.
The lab refuses `--image` and enforces no limit, so those two were seen working only in their tests, under a root agent.

## What grated

| stumble | now |
| --- | --- |
| `hocket squeue` suggested `requeue`, and `--gpus` suggested `--gbps` | Slurm's commands and common options are answered with ours |
| `srun` was not found in `hocket shell` | it works: see below |
| a script with an image would wait in the queue, and then find no `srun` | it is refused, with the line |
| a misspelt `job.sbatch`, or a script that was not executable, became a job that failed | both are refused |
| `hocket exec 12 ls -l` said only that there is no `-l` | it says where `--` goes |
| `--help` showed `<bool>` beside each flag, and a job's size was mixed with a dozen other options | no value is shown, and what a job needs has its own panel |
| "expected \`int\` >= 1", "job 6 is succeeded", and a regular expression for an empty script | plain sentences |
| a script that failed was blamed on "RANK 0", whichever of its tasks had failed | it is "its script" |
| a refused `#SBATCH` option named the wrong page | it names the right one |
| the dashboard listed an array as "running" among the longest queued, and showed users at 100% with no word on of what | it is "queued" there, and the table has a caption |
| a job's page lacked its cores, memory, image and output file | it has them |
| the tutorial had nothing of Slurm's, and its jobs did not yet take turns 12 s after they began | it has a sweep, and allows half a minute |
| 18 pages in one list, and 41 changes in another | both are grouped by reader |

## `srun` in a shell

A shell has torchrun's variables, so that `python train.py` and `torchrun train.py` work in it. They describe the shell, and `srun`
passes on its caller's variables, so every task would have been rank 0.

| option | why not |
| --- | --- |
| give a shell only Slurm's variables, as a batch script has | a plain `torchrun train.py` would no longer know its size |
| have `srun` remove torchrun's | it cannot tell ours from a `WORLD_SIZE` that the user set to the same value |
| **have `srun` set them rightly for each task** | kept. Both `srun torchrun` and `srun -n4 python` formed one world of four over two servers |

`sbatch` from a shell leaves those variables out of the new job, for the same reason.

`srun` is our own program, which an image does not contain. Bringing it in would need a static build, or our Python mounted in every
container. A plain job with `--image` already runs on many servers, so we refuse the script and say that. The check reads the
script's text, and misses an `srun` in another file that it calls.

## The README's picture

Our first try let the planner place ten undeclared jobs of three servers, which came a second apart, on 15 racks of two. By the picture, each of the first
seven got a whole rack and half of another, so the last three got the halves. Jobs then collided on 14 links, none took turns, and
goodput was 87%. With each job kept to three neighbouring servers, eight of the ten took turns and goodput was 96%. The picture shows
the second, and its caption says so. That is one run of each, on a busy machine.

## Left as it is

- `hocket --help` lists 55 commands. They are in six panels, with a researcher's first. `pool` and `link` change what `pools` and `links` show.
- `-n` counts accelerators, and in Slurm tasks. [From Slurm](../docs/slurm.md) now warns of it.
- There is no `squeue` inside a script, and a script that ends with one fails.
- Options after a script's name go to the script, as with `sbatch`, and nothing warns of it.
- Memory is written `2000G` for a job and `2,000 GiB` for a pool.
