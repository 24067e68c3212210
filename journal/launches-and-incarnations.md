# How the scheduler knows what a server is running

## The problem

An agent can come back with an old disk or none, and an old disk looks like any other. Its reports
can be held up for any length of time, in a network or in a paused replica. Yet a rank must never
start twice, and a slot must never be freed under a live process.

## The first design, and why it was wrong

On paper, each boot said hello with a list of its surviving ranks. The replica registered it under
the next number, and launches missing from the list were failed.

But let boot 1's hello wait in a paused replica. Boot 2 registers elsewhere and starts a job. The
replica wakes and registers boot 1, whose list lacks that job, and its slots are freed while it runs.
Having the replica name the incarnation that it expects to replace does not help, since it looks that
up after it wakes.

## The design

The agent names it. The replica speaks first, and the agent's status says "I am this random name,
replacing the one you just told me". The log accepts that only while the replaced one is current. A
dead boot can only have heard of incarnations from before its successor, so its late report fails.
A fence carries the incarnation for the same reason, and sets one that no agent has.

The agent obeys only a desired state that bears its own name. Any such message is newer than its
registration, and so newer than everything that its earlier boots accepted. That restores its floors
of epoch and version with no help from its disk.

The simulation keeps the first design as a planted bug, `register_any_boot`, and catches it.

## Presence is in the log

Which replica holds which agent could have been gossip. It is in the log because the applier must
refuse a placement on a silent server in the same way on every replica, and because any replica must
find the agent that has a job's output. It costs one small command for each connection.

It has one trap, which an independent check on 7 machines fell into: after a power cut the log still
says that every server is connected. In the second before the first sweep, the new leader placed 3
of 7,695 jobs on servers that had died, and they failed. Now a leader that has seen no live entry
for 5 s, or none since it started, first marks every server silent. The living report again.

## Half-finished jobs

The planner frees a job's servers all at once. But one silent server must not keep the rest of a
large job's servers idle. Telling the planner of each rank as it ends would show it a dribble of
small holes at the end of every job. So a job is left whole for a second after its first rank is
gone. After that it is *disbanded*: the planner forgets it, and what is left of it runs free.

At first the servers where it lingered counted as unusable. An independent check found that they then
escaped the tenant's quota, so we lowered the quota that the planner was told by as much (cb5b534). A
second check found both to be wrong. A job as large as the quota or the cluster now looked impossible
for a few seconds, and lost the servers that had been gathered for it. Behind gangs whose first rank
outlives the others by 5 s, as when it saves a checkpoint, such a job was still waiting after two hours.
The planner is now simply told which ranks linger, and that job starts in 79 s, against 74 with no
lingering.

A gang whose other server stays silent for 15 s is stopped. At first that count ran on through an
outage of the store, when the replicas had sent every agent away themselves. An independent check
lost 1 job of 12,720 that way. The count now starts again whenever the leader misses a sweep.

## What it costs

A launch that was committed while its agent restarted failed, though it never ran. With a disk that may
be old, "I never heard of it" proves nothing. [The launch table](launches-that-never-began.md) mends that.

## An agent left with a replica that had stopped

The restore test once hung for good. A replica starts afresh after a restore, and closes its sessions.
One agent's handshake ended just after that, so it joined the old replica, which answered its pings
for ever and told it nothing. Its server was never used again. A replica must now be in touch with
the log for every message from an agent, and not only for the first.
