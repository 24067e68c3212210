# Shares of a server

## The problem

Jobs on one server were kept apart by `CUDA_VISIBLE_DEVICES` alone. One job's data loaders could take every core, its leak
could have a neighbour killed, and a script that set the variable itself could use another's accelerator. A trial of Hocket
as a Slurm user found this among the reasons not to move.

## A job that asks for more than its share

| option | why not |
| --- | --- |
| the planner counts cores and memory too | every packing rule, backfill and the latest start would need three dimensions, for the rare job that is lopsided |
| take it from what is free when the job starts | a free slot may then have no memory: the planner sees room, and the next job waits with no reason, or starves |
| limits that may add up to more than the server | a job within its limit can be killed |
| **reserve the slots that cover it** | kept |

A task's limits then follow from its slots, so two never overlap and a restarted agent needs no ledger. The planner is
unchanged. The price is idle accelerators, which the job is charged for and told of, and a job that asks for little
gives nothing back. A property test fills servers of 1 to 16 slots with random requests, and checks that each job gets
what it asked, and all together no more than there is.

**The server's size.** Our first plan was only to declare it, as in `slurm.conf`. But then `--memory` is refused until an operator
has typed two numbers, and "2,048" for a machine with 2,015 would drain it. Now agents measure, and a declaration can
only lower that.

## Enforcing

- **Cores:** a cpuset and not `cpu.max`. A quota stalls a whole job for part of each period, which would move its bursts,
  and `nproc` would not show it. We did not measure that.
- **Memory:** without `memory.oom.group`, so that a runaway command in `hocket shell` does not end the shell.
- **Devices:** a BPF program of five instructions for each denied device. Hiding files by mounts would miss a container's own
  `/dev`, and version 2 has no other way. It works wherever version 2 is mounted, which the agent already needed.
- **Both versions.** We meant to support only version 2. But the machine that runs our tests has `memory` and `cpuset` in
  version 1, as RHEL 8 does. So there each task has a twin cgroup for each of them.

## Why there are two units

The usual advice is for a service to move itself into a child cgroup, and then enable controllers. That fails for one whose
children outlive it. With systemd 252, a unit that did so could not be restarted: it ended with status 219/CGROUP,
because systemd puts the new process in the unit's own cgroup, which may no longer hold any. `DelegateSubgroup=` solves
this only from systemd 254, and Debian 12 and RHEL 9 have 252. So a second unit holds the jobs' cgroup, as Slurm
keeps a scope for `slurmstepd`.

## What was tried where

The tests run on real cgroups, with device files that they make. On a machine with both versions they cover version 1
for cores and memory. Version 2 was tried by hand, in an emulated machine with Debian 12's kernel and systemd: the same tests, and
then the two units, with systemd reloaded and the agent restarted under two jobs, one of them in a container by crun. No real accelerator has been hidden.

## Whose fault

When one rank is killed, its peers crash, and their servers may report first. So an exit that mentions the kernel's count of
kills replaces any other failure as the reason. It also clears the suspicion on the server, or one user's oversized
sweep would have healthy servers avoided. The count does not say whose limit was reached, so a job that the kernel
chose when the whole machine was short gets the same words.
