# Launchers: one model, not many copies

`hocket submit -n 16 -- torchrun train.py` started torchrun 16 times. Each made a world of one, and
the job succeeded. `--process-per server` was the cure, but nothing said so. And with that option
Lightning hung, because a `LOCAL_RANK` tells it that someone else starts its other processes.

## torchrun

| option | what is wrong with it |
| --- | --- |
| Keep 16 torchruns, and make each a node of one process (`PET_NNODES=16`) | Every worker has `LOCAL_RANK` 0, so eight take the same accelerator. A script's own `--nproc-per-node 8` makes 128. |
| Put a `torchrun` of ours first on the `PATH` | `source venv/bin/activate` puts the real one back, and `python -m` never looks. |
| Find the launcher in the command | It cannot see everything, and a miss is silent. |
| Make torchrun fail when it is started for each accelerator | Never silent, but nobody's job just works. |

Only the last two were built, and they are used together. The search errs towards missing, since a miss
is loud and a wrong guess would quietly use one accelerator in eight. So it looks past only the wrappers
that it knows. The failure comes from `PET_MONITOR_INTERVAL`: torchrun reads that option from the
environment, hardly anyone sets it, and when it is no number torchrun quotes it and exits. So its
value is our message. `PET_NNODES` would not do, since a script's `--nnodes` hides it.

The agent searches the command, so any client gets that. Script files are read by the submitter's
client: the agent may be root, and must not read a user's files.

`--standalone` and `--nnodes=1` beat any variable. They could be cut from a command, but not from a
script, so both are refused.

## accelerate launch

It has no variables for its options, so the agent writes them into the command. I expected it to be
hopeless inside a script. But with one machine, its default, it builds torchrun's options and leaves
the number of nodes alone, so the `PET_` variables apply. In a lab of two servers both forms gave one
world of four, with equal weights on every rank (`--multi_gpu`, on processors).

## LOCAL_RANK

Taking it away cures Lightning. It also made a new way to train separate copies: without it,
Accelerate and the Hugging Face Trainer take themselves to be alone. No value suits both, since Lightning
asks only whether it is set. It is now left out only for a lone process with several accelerators and no
launcher, and the client puts it back for a script that imports those two.

With a process for each accelerator, `TORCHELASTIC_RUN_ID` makes Lightning compare `num_nodes` with
the job, and fail with a clear message.

## What can still train separate copies

- A framework that finds no GPU and was not told to use processors, as under torchrun. Seen in the lab.
- `--process-per server` with Accelerate imported only by a module that the script imports.
- `--nnodes=$N` where that is 1, a script that cannot be read where it is submitted, or `deepspeed`,
  all with `--process-per server`.

`take_turns` warns of these, except for `deepspeed`, where it says only that it cannot time. Without
`take_turns` nothing does.

[one-world.md](one-world.md) describes the later check of running jobs, which covers the last of these.
