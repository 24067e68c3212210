# Proving that a job is gone

## The problem

A slot may be freed only when every process of its job is gone. Jobs fork twice, start new sessions,
clear their environment and get paused. The agent may be dead at the time, and may come back with no
disk. Cgroups are the usual answer, but the lab has no root and many machines delegate none.

## Options

| way to know the job's processes | what defeats it |
| --- | --- |
| process group or session | `setsid`, which torchrun does for every worker |
| a variable in the environment | `env -i` |
| an inherited file | Python's `subprocess`, which closes them |
| a group id for each job | needs root |
| a PID namespace | needs privileges, and gives jobs ids that mean nothing outside |
| a subreaper parent | being killed |
| a resource limit as a mark | a job that changes that limit on purpose |

Only the last two were built. The others were ruled out on paper, and the test's job does the first
two escapes at once.

## The design

Both of the last two. A keeper for each rank is a subreaper, and `ECHILD` from the kernel is the
proof. If the keeper dies, the agent hunts by the mark: the limit on file locks, which Linux hands
down, shows in /proc and does not enforce. To escape, a job must both kill its keeper and change the
limit.

The keeper is also the inventory. It stays alive with the exit code until the scheduler has it, and
a new agent reads it through /proc. So an empty disk loses no exit code. The record on disk matters
only after a reboot.

## One scan of /proc is not proof

A process can fork and exit between the listing and the look. Against one that does so every 3 ms,
among about 1,000 processes:

| scan | said "gone" while it lived |
| --- | --- |
| list once, look at each | 20 of 20 |
| list again until nothing new appears or vanishes (kept) | 0 of 20 |

A scan takes 23 ms of processor time. It runs only at boot and when a keeper has died or failed to
start.

## What it costs

A keeper is a Python process: 6.3 MiB of its own. From a launch's commit to its last process running
takes 52 to 54 ms at the median and 75 to 77 ms at p99 (`bench/run agent`, three runs). Most of that
is the keeper's imports. A spare keeper, started in advance, would hide it. It was not built: the
whole budget is 250 ms, and a keeper with no orders is one more state to adopt.

## A job could make its keeper kill itself

Each process of a job first had a group of its own, but in the keeper's session. Any process may
join any group of its session, whoever owns it. An independent check ran a job as `nobody`, under a
root agent, that joined the keeper's group. At the time limit the keeper killed that group, and so
itself. A child that had changed its mark ran on, and its slots were given to another user.

Now each process starts a session of its own, from which there is no way back. For a moment after
the fork it is still in the keeper's group. It is then signalled alone: to skip it would spare for
ever one that was paused there. The kill also goes to each child by its id, since a child can change
its group between the look and the signal. The price is that a job's first process, as the leader of
a session, is refused `setpgid`. It already leads its group.

## Two mistakes

The lock against a second agent was first released when the agent's main task ended. But a thread
could still be starting a keeper then, after the next agent had taken its inventory. The lock now
lasts until the process ends. This was found by reading, and has no test.

A full disk first failed the launch, "visibly". That frees the slots at once, so the server would
have taken the next job, and the next, and failed the whole queue. Now the start is put off and tried
again. That is safe because no process was made.
