# Act on no doubt about a launcher

A script's text chose its number of processes, even if its launcher was in a branch that was not taken. The job then ran on one accelerator a server, in silence.
And a torchrun that waited for another job was failed after 50 s.

## At submission

The public scripts are the 362 of Megatron-LM, verl, SmolLM, BigScience and AWS's samples that run Python and are no batch scripts. 71 have a launcher.

| option | wrong, of 151 commands from the tests | public scripts that are asked |
| --- | --- | --- |
| Any launcher counts (0.4) | 4 | 0 |
| Read no shell text | 0 | 71 |
| **Ask if some way through the script runs a program and no launcher** | 2 | 12 |

The two that are left are missed launchers, which the status reports. All that are asked have a branch with plain Python, or a launcher that only converts.
A first version asked about 16, since it took `debugpy-run -m torch.distributed.run`, and a variable that holds `./logs`, for plain programs.
A program before the first launcher does not count, or `python prepare.py; [ -e done ] && exit; torchrun` would be asked.

## While the job runs

No finding ends the job. A first version still failed two, and both were guesses:

| finding | why it may be meant | what warning costs |
| --- | --- | --- |
| A rendezvous needs only the job's own servers, and none can still join. | A server that looks idle may be about to start its launcher. | The servers are held until torchrun's own timeout, which is 10 minutes under c10d. The status has the cause after 50 s. |
| The same work has a rank 0 twice. | Workers that take their shards from a queue have just the same processes. | True copies succeed, and their dependents start. Only the status says so. |

A launcher that is the job's own command is still refused at submission if its options would split the job, since that is no guess.
With nothing to end, the count of a script's launchers, the longer limit for a check of each server, and the reading of torchrun's options were deleted.

A program that every way through the script comes to, after a launcher under a condition, was also asked about: `[ -e done ] || torchrun train.py; python export.py`.
It is not any more. Sparing all such programs would have passed `[ -d shards ] || torchrun convert.py; python train.py`, which then trains on one accelerator a server.
So one whose name has `train` or `tune` is still asked about. For any other name the status says if no launcher ran. The 12 public scripts were not counted again.

## NCCL's rings

NCCL orders a ring by servers, so `report_traffic` gave 7 tensors for 1.75 when ranks were dealt in turn. Every rank could read every other's server, but that is quadratic.
So each block of ranks claims a server in the store, and only if one block has two does a group read all its members'.

## Three leftovers of scripts

| bug | mend | what stays |
| --- | --- | --- |
| A wrapper finds no `srun` | The job fails if the script sets its `PATH` and has that wrapper start `srun`. A user's script that runs another file gets `srun` in `/usr/bin`. | Any other complaint only warns, since it may be from an old log. |
| A background loop is awaited as a logger | A fork of the job's own script that ignores only SIGINT was started with `&`. The earlier try lacked the first condition. | An inner script's loop. And a logger after `trap '' INT`, or in a pipeline with `&` that nothing waits for, loses its last lines, as under Slurm. |
| `hostname` is not in the node list | A script that reads the list gets a `hostname` that prints the listed name. Unlike a namespace, it keeps `-s` distinct. | `gethostname` in a program. |

Noting which pipes had lost their writer while the script ran would cover inner scripts, but only after a scan, and would cut short a slow logger.
