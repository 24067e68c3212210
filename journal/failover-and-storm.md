# Failover and the storm

Unless it says otherwise, a figure is one run of `bench/run scale` on 8 cores that also ran the
load.

This is the first half of the story. What missed here was mended by [porters](porters.md).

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

## Not done then

- OpenSSL sends the authority's certificate along with each party's own, and the other end parses
  it. Switching that off through ctypes cut a handshake from 1.5 to 1.1 ms on each side. Python has
  no way to ask for it, and we did not want that trick in the code that guards the door.
- A second, idle connection from each agent would make a failover need no handshake. It would double
  the connections, and there is no memory to spare.

## What still missed

With three replicas and 12,000 servers, agents are under the new epoch 6.7 to 7.7 s after a leader
is paused, against a target of 5. An agent needs up to 3.5 s to notice, and then thousands of agents
and about a thousand of the users' connections arrive at two replicas. With five replicas it is
3.7 s. The storm at 3,000 takes 4.0 to 7.3 s against 5, and the first 1.6 to 3.4 s pass before the
first acknowledgement, in starting Python and reading the state.

## Was the load generator the limit?

We guessed so, since it had shared 8 cores with everything else. On 14 to 20 cores of another
machine, agents needed 17 to 31 s to converge. At 12,000 servers a
replica's main thread there was half busy with no submissions, and 75 to 95% busy with 500 a second.
After a kill the two survivors stayed at about 90%. In a profile, a third of that went to ordinary
messages from agents, such as pings and telemetry, and no single function stood out.

So little is left for handshakes, and it feeds on itself. Of 4,000 agents, 2,700 gave up after
3.5 s and called again, and 2,200 gave up a second time. Each replica's handshake threads kept
half a core busy, while the number of its connections hardly grew.

We tried closing a caller that has already hung up, with no handshake (aa17930). After a kill, only
about 160 agents gave up twice, in the one run where we counted. At 12,000 servers:

| | without, three runs | with, two runs |
| --- | --- | --- |
| `converged_s`, leader killed | 17.5, 19.1, 19.0 | 14.3, 17.0 |
| `converged_s`, leader paused | 24.5, 28.5, 31.5 | 22.9, 26.2 |
| `storm_s` | 25.6, 22.5, 18.0 | 24.2, 22.9 |
| `failover_s` | 3.0, 6.4, 2.6 | 11.4, 2.4 |
| `disturbed_jobs` | 0, 2, 0 | 8, 0 |

One run with it at 3,000 servers, on 10 cores, gave 3.7, 4.3, 10.5, 1.8 and 0. Runs overlapped, one
filling its cluster while another met its faults. None broke a promise.

It may gain a seventh in a failover, but that is within the spread, so we took it out. It deserves
more runs on a quiet machine. The larger step is to lighten the steady load: every replica records
the telemetry of every job, and nine in ten of those never meet the network.

The `failover_s` of 13.5 is still untraced. It equals the 12 s of load plus the 1.5 s for which a
user waits on a paused replica, so it may be one late caller and no outage. We did not confirm that.

## Who is disturbed

We suspected that a new leader's planner, which has forgotten what it measured, replans steady jobs.
So we ran the planner alone, on the benchmark's jobs and telemetry at 3,000 servers, for 30 seeds.
We counted new plans over 132 s, beginning a minute after the jobs started.

| | runs with any | new plans |
| --- | --- | --- |
| one planner throughout | 10 of 30 | 68 |
| a new planner three times | 5 of 30 | 31 |

The guess was wrong. Adopting jobs replanned nobody, in 90 tries, and no job that declared its true
profile had it changed. Each case began with a job that had declared nothing. Its first profile
comes from 12 loops, and had its compute wrong by 0.7 to 2.6%. When that is put right, up to 10 jobs
that share links with it get new turns at once. The benchmark counts those, if a fault came shortly
before. The 2 and the 8 above fit this: each was one group, replanned in one moment, and none was
stopped. We left the learner alone, since the corrections are right.

## The checkers

The soak at 3,000 servers ended with 40 violations. The 20 that were printed were all "acknowledged,
and later not found". Each of those jobs had been cancelled while queued, at least 13 minutes
before, and had left the bounded history as it should. Exactly 20 jobs were like that, and such a
job fails both P1 and P9. The benchmark excused forgotten jobs only if their processes had ended. It
now also excuses those whose cancellation was confirmed ten minutes before. That soak was not run
again. The 12 violations in [a run of the dashboard](dashboard.md) are not explained by this, and
their text was not kept.
