# One job is one world

*Since 0.5 both findings [only warn](doubts-about-launchers.md#while-the-job-runs).*

An independent check found jobs of two servers that trained a copy on each and succeeded (`--nnodes $NODES`,
`--nnode=1`, `deepspeed`), and others that held both servers and started no worker (a rendezvous at
`localhost`, Accelerate's file for two machines). The [check at submission](launchers.md) read text. It saw
none of these, and it refused sound scripts that run one torchrun on one server.

## Options

Only the last was built.

| option | judgement |
| --- | --- |
| Read more text | Variables, nested scripts and settings files stay hidden. |
| Parse the running launcher's command line | It needs each launcher's syntax, and Accelerate calls torchrun in its own process. |
| A hook in Python, by `PYTHONPATH` or `PYTHON_EXEC` | Scripts replace the first, and the second is torchrun's alone. |
| Look for connections between the servers | With RDMA, or between steps, a sound job has none. |
| **Read the workers' variables in /proc** | They are the launcher's result, however it was configured. |

## What counts as a fault

A world smaller than the job is no fault: that would fail conversions and sharded evaluations. The fault is
a rank 0 of *the same work* in two places: the same command line, step and variables of the user's own.

That still describes a check that each server runs before the training. So copies may run for 60 s, and
shorter ones fail the job only if it did nothing else. An independent check then found these wrong answers:

| job | was | now |
| --- | --- | --- |
| a check of 70 s on each server, then the training | failed | The client counts the script's launchers and steps. Copies in any but the last may run for 15 minutes, and fail the job if no work follows. Reading how far bash has got in its script would miss functions and `bash -c`. |
| a program that picks its shard by `SLURM_NODEID` | failed | Such a variable is part of the work if the main file names it. Trainers name it too, as a fallback for their rank, so a file with `init_process_group` is excepted. |
| `export HOCKET_SEPARATE_WORLDS=1` before `srun` | failed | srun passes it on. |
| copies with a time stamp, or a cache for each host | succeeded | Neither is part of the work. Only times of the last ten minutes are dropped, since others may name data. |
| `srun accelerate launch` with one process each | succeeded | Accelerate's lone worker is a world of one. |
| torch 2.1 meeting at `localhost` | hung | It does not change its process's title, so a TCP socket also marks the start of a rendezvous. |

Copies that differ by a random number still look like shards, and are missed. Workers that take their shards from a queue look like copies, and fail
unless they export `HOCKET_SEPARATE_WORLDS=1`. [One try](bugs/queue-worker-is-failed-as-a-copy.md) was undone. Three other ways to spare them were weighed, and none was built:

| way | what is wrong with it |
| --- | --- |
| Only warn | True copies then succeed with a wrong model, and their dependents start. A failure that names its cure costs less. |
| Judge only at the end | The sound job still fails, and true copies hold their servers for days. |
| Judge only programs with `init_process_group` | Lightning and the Trainer call it in their own code, so most copies would pass. |

A torchrun that waits is no fault either, since another server may be copying data. It is one only when every
server has started its own, or runs nothing. The limit of 50 s lies above the 30 s of an elastic rendezvous.
Time with an open UDP socket is not counted, since torchrun asks a slow name server many times.

Shims compare with at most four neighbours, once. For a rendezvous, only the first of a row of waiting servers
asks further, 32 at a time, and it stops at the first that may yet join.

## Measured

In the lab, with torch 2.13, Accelerate 1.16 and deepspeed 0.20.4, at a load of 20 to 50 on 32 cores:

| scripts | result |
| --- | --- |
| 4 with short copies (Megatron's style, deepspeed, torchrun and Accelerate under srun) | failed in 4 to 10 s |
| 1 with copies that run on | failed in 71 s |
| 7 that cannot meet | failed in 54 to 62 s |
| 6 sound ones (a conversion, checks before training, a server 70 s late, an elastic rendezvous, Accelerate) | succeeded |

I expected polling to miss workers that only write a file and exit. But a launcher takes over a second to import
torch, so it is found in time, and its children are then read every 3 ms. 40 of 40 such jobs were caught, six at
a time on four cores. Watching 8 processes of 50 threads costs 0.5% of a core, which is the scan's budget.

A wrong lead: every bad script once "failed quickly" because the shim itself had crashed. The tests therefore
check the reason, and not only the state.

## deepspeed and mpirun

`deepspeed` takes its servers only from a host file, so as a plain command on several servers it is refused.
`mpirun` already worked in batch scripts, through Slurm's variables and srun. A job that runs once now gets
those too. MPI's ranks get no `RANK` or `WORLD_SIZE` of Hocket's, which would be wrong for them.
