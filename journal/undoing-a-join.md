# Undoing a half-finished join

## The problem

Of five replicas, one lost power while it rejoined, and stayed off. Two others were then rebooted in
turn. Neither could join ("has begun to join, and must finish first"), so four running replicas did not
serve. etcd's one learner is our lock, and its holder was dead.

The lock is needed: with two voters removed at once, a write is on two disks of five.

## Options

| option | why not |
| --- | --- |
| Remove the dead learner, and join as usual | Two voters are missing. The model finds a write on too few disks at once; a test keeps that as a planted bug. |
| Promote our learner before removing our old voter | The old voter has our address, and etcd 3.4 does not check whom a message is for (by reading; not tried). With three replicas, dying between the two steps would lose the quorum. |
| Join as a voter, with no learner | It would vote before it had caught up. |
| A lock with a time limit, in a key | A change of members cannot be guarded on a key, so a paused holder could still act. A full store takes no key. |
| **Put a placeholder voter where the dead one was** | Chosen. |

With the placeholder, the list of members is just as if the replica had died before it began to join. So
nothing else had to learn of a new state.

The hard part is that etcd's changes of members are unconditional, and any may arrive late. The steps are
now a pure function of the list (`joining.py`), and each stays safe however late it lands. The worst
case is the removal of a learner that has just been promoted, which is why the placeholder goes in first.
What lateness can still cost is a spare voter that never runs: until the next join, five replicas then
survive one failure and not two.

When to undo is only a matter of time: 2 s if the other replica is silent, 30 s if it answers, and twice
as long after each undoing.

## The model

It now keeps etcd's real list of members, runs `joining.py` on it, delivers a tenth of the changes late
and those of dead senders too, undoes joins at random moments, and checks at every commit that the write
is on a majority of replicas. [Vouching](vouching-for-disks.md) has the count of runs.

## With real etcd

Members were killed within 0.4 s of starting, some with wiped disks, while a client wrote and all waits
were cut to almost nothing. After each round one stayed off, and the rest had to serve. Each run took
200 s on a busy machine.

| replicas | kills | joins undone (its own included) | foundings | acknowledged writes | lost |
| --- | --- | --- | --- | --- | --- |
| 5 | 359 | 28 | 1 | 9,209 | 0 |
| 5, trusting their disks | 316 | 35 | 16 | 5,957 | 0 |
| 3, trusting their disks | 220 | 35 | 36 | 1,895 | 0 |

With undoing taken out, the fault schedule `half-join` fails as the site did: no new job runs.
