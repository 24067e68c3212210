# Holding jobs by cgroups

It replaces the marks of [proving a job gone](proving-a-job-gone.md) wherever the agent is root.

## The problem

An independent check broke the marks in three ways, each with a short script.

- The upper bits of a mark were a hash of `ca.pem`. After a newline was added to that file, or a
  backup was restored into a new site, a restarted agent did not see its own jobs. Attempt 2 ran beside
  attempt 1, and a new job got the slots of a live one.
- A job can set its own mark. One that had dropped it outlived its killed keeper, and its slots were freed.
- One that kept making processes with a *wrong* mark held up the next agent for good, since that
  agent killed such processes until there were none before it spoke to anybody.

So there were two questions, and we had answered both with something that can change.

## Which processes are this job's?

A cgroup for each rank, which only root can leave. The keeper stays outside, so that `cgroup.kill`
and a later memory limit spare it. It stays a subreaper too: systemd will move a user's process to
another cgroup on request, and then only parentage holds it.

The cgroups lie directly beneath the agent's own, and each rank's record has the full path. So an
agent that is restarted in another cgroup still finds them. No controller is switched on yet. Limits
will need the agent and its keepers in a leaf of their own (`DelegateSubgroup=`), because a cgroup
with controllers for its children may hold no process. The unit file has not been run under systemd.

An agent that is root and cannot make cgroups refuses to start. Falling back by itself would weaken a
promise with only a line in a log to show for it.

## Which jobs are this agent's?

| an agent is known by | what goes wrong |
| --- | --- |
| its site and server | this bug |
| a random name in its data folder | the disk may come back empty |
| the machine alone | a trial agent on a live server would kill the real jobs as strays, while the real agent was down |
| the path of its data folder (kept) | an operator changes `--data` |

The last is caught. Every agent keeps its launch table in one folder, so a new one sees a table that no
running agent holds and whose jobs still run. It does not adopt them, for the reason in the third row.
It refuses to register, and the server shows why. To register and merely take no new jobs was our first
idea, and is wrong: the log would take the missing ranks for lost, and restart them elsewhere.

An agent with a launch table never searches for marks that it did not give out. That ends the third bug
with or without cgroups.

## Found on the way

A keeper of another site's job 1 may linger with its exit code. A new site's first job is job 1 too, and
could have been reported as succeeded without running. Now a server is not used until its agent has
forgotten every rank that the log does not know, ended ones included. It costs one round trip.

## The launcher

`--launcher` was looked up in the submitter's `PATH` and run with their variables, so `BASH_ENV` could
redefine what it did. A list of dangerous variables can never be complete, so it now gets none of them,
nor their working folder. To hand them on as arguments of `env` would show secrets to every account, in
`ps`. They travel under other names instead, and a shell on the far side of the launcher restores them.

## A full /dev/shm

The agent could not make the gate's file, tried again for ever, and told nobody, so a gang waited with
its other ranks running. Saying so (`unready`) ends the black hole, but alone it would let one user take
every server out of service with a file. So under a root agent each job also gets a `/dev/shm` of its
own, which vanishes with it. The gate's file could have moved to `/run` instead. But a job owns that
file and could fill `/run` through it, and NCCL and data loaders need `/dev/shm` all the same.

## What it costs

From a launch's commit until its last process runs (`bench/run agent`, 200 starts a run, alternately,
on an otherwise idle machine):

| | median, ms | p99, ms |
| --- | --- | --- |
| before (c0720e7) | 66.9, 67.2, 62.9 | 79.9, 82.7, 84.3 |
| with cgroups and the launch table (e976a43) | 98.9, 96.5, 93.8 | 129.0, 122.6, 124.8 |

That is 30 ms more of a budget of 250, and we had expected next to nothing. We suspect the move into the
cgroup, for which the kernel waits until every processor has passed a quiet point, but did not isolate it.
`clone3` can make a child directly in a cgroup. Python has no call for that, and a raw one would skip
what it does after a fork. `bench/run scale` does not see this cost, since its jobs only pretend.

## Can the schedules fail?

With the three repairs taken out again (no cgroups, no trust in the launch table, no look at other
tables), `agent-restarts`, `forged-marks` and `changed-data-folder` together gave 104 violations.
