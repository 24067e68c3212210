# Failover and the storm

Unless it says otherwise, a figure is one run of `bench/run scale` on 8 cores that also ran the
load. [The final figures](../docs/scale.md) are repeated, and were also taken on separate machines.

## The problem

Electing a leader was quick from the start. What follows it was not. At b881c35:

| | 3,000 | 12,000 |
| --- | --- | --- |
| next acknowledgement, leader killed and paused | 3.2 and 2.2 s | 1.7 and 3.6 s |
| every agent under the new epoch | 3.8 and 4.8 s | 15.6 and 33.8 s |
| the storm | 38 s | not measured |
| jobs replanned after the kill | 10 | 27 |

Most of it had one shape. A handshake costs about a millisecond. A replica that is busy with
handshakes answers late, so callers give up and come again, with another handshake.

## What we changed

1. **A starting replica yielded to its callers after every entry of the log,** and shook hands with
   agents only to send them away. It now applies 500 KB a turn, and opens the agents' port only when
   it is ready (948382e). People wait for that too, but for 5 s at most (b875fb3).
2. **A dead leader's last entry passed for a sign of life,** since a follower finds it in the store
   only after the store's own election. We think that this made the 3.2 s. It no longer counts.
3. **The event loop accepts one connection a turn.** Turns grow long under load, just when thousands
   are waiting. We first took 128 a turn (899d626). On a crowded machine the leader then needed
   1.7 s for one commit, and a follower sent all its agents away. It now takes 16 (db2d3d2). We did
   not try other numbers.
4. **Handshakes run in other threads** (ee41bd2). See below.
5. **A replica that came back got no agents,** so the next failure moved half of them and not a
   third. Replicas now send on those above their share, 150 a second (e287f7d). The first version
   did so during failures too, sent agents to a paused replica, and made one failover at 3,000 take
   8.5 s. It now waits until all replicas have been in step for 5 s (892f1bc).
6. **Agents kept returning to the stale leader,** which alone was listening. They now shun a replica
   that was mute or stale for 5 s (b875fb3). With people waiting too, the storm at 3,000 went from
   10.1 to 5.1 s.
7. **Replanned jobs** all but vanished when the planner's learner was made to ask for 4.5 standard
   deviations and not 3. A new planner judges 2,000 jobs at once, on few loops each.

## Are threads worth it?

The storm, with the handshake in four threads, in two, and in the event loop:

| | four | two | in the loop |
| --- | --- | --- | --- |
| 3,000 servers, one machine | 5.1 s | | 7.7 s |
| 12,000, one machine with no core to spare | 20.5 s | 15.2 s | 13.6 and 20.9 s |
| 12,000, the same 4 separate machines | 7.9 s | | 9.2 s |
| there, agents converged after a kill | 3.6 s | | 4.8 s |
| there, after a pause | 6.9 s | | 6.6 s |

We expected far more. They help by a fifth or so where cores are idle, and not at all where none
are. These are single runs, and the spread between runs is nearly as large. We kept them, since a
real replica has a machine to itself. The variant in the loop is `_begin_step` calling `_shake`
directly; uvloop's own TLS was in use until ee41bd2.

## Not done

- OpenSSL sends the authority's certificate along with each party's own, and the other end parses
  it. Switching that off through ctypes cut a handshake from 1.5 to 1.1 ms on each side. Python has
  no way to ask for it, and we did not want that trick in the code that guards the door.
- A second, idle connection from each agent would make a failover need no handshake. It would double
  the connections, and there is no memory to spare.

## What still misses

With three replicas and 12,000 servers, agents are under the new epoch 6.7 to 7.7 s after a leader
is paused, against a target of 5. An agent needs up to 3.5 s to notice, and then thousands of agents
and about a thousand of the users' connections arrive at two replicas. With five replicas it is
3.7 s. The storm at 3,000 takes 4.0 to 7.3 s against 5, and the first 1.6 to 3.4 s pass before the
first acknowledgement, in starting Python and reading the state.

## The checkers

The soak at 3,000 servers ended with 40 violations. The 20 that were printed were all "acknowledged,
and later not found". Each of those jobs had been cancelled while queued, at least 13 minutes
before, and had left the bounded history as it should. Exactly 20 jobs were like that, and such a
job fails both P1 and P9. The benchmark excused forgotten jobs only if their processes had ended. It
now also excuses those whose cancellation was confirmed ten minutes before. That soak was not run
again. The 12 violations in [a run of the dashboard](dashboard.md) are not explained by this, and
their text was not kept.
