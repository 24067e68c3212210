# Porters: taking TLS out of the replica

[Failover and the storm](failover-and-storm.md) ended with a miss. At 12,000 servers, agents needed
7 s to come under a new epoch on good machines, and 20 to 30 s on a slow one. This is how that was
mended. Unless it says otherwise, a figure is one run of `bench/run scale --servers 12000` on that
slow machine, with 20 cores. Its speed varies by half from one quarter of an hour to the next.
[The final figures](../docs/scale.md) are repeated.

## The problem

We wrote down every process's use of the processor, second by second.

- With no submissions at all, a replica's one thread was 55 to 70% busy. It had 2,000 pings and 10,000
  measurements a second. Only 7% of that was inside OpenSSL, and 60% was the interpreter, which was
  slow because every message touched objects that had left the caches.
- After a kill the survivors stayed at 90% for 20 s, and the number of their connections hardly grew
  for 13 s. The handshake threads had half a core. They need Python's lock to begin and to end, and
  the main thread gives it up at every read and write.
- Users made it worse. A failover takes about 2 s, and a client waited 1.5 s. So it left a healthy
  replica just before its answer, and shook hands with the next.

## What we tried

| | killed | paused | storm | slowest acknowledgement |
| --- | --- | --- | --- | --- |
| as it was (b1c117f), two runs | 21.3, 15.5 | 29.3, 11.9 | 22.6, 20.1 | 33.2, 12.2 |
| less work, still in one process (3650925) | 9.2 | 21.9 | 14.0 | 4.2 |
| and porters, and the epoch announced (96c353c) | 1.6 | 3.8 | 8.1 | 2.9 |

The first two columns are `converged_s`. All are seconds.

**Less work** was four changes, measured together. They took the idle thread from 60% to 36%.

1. Jobs within one server report every 10 s and not every 2. No plan rests on them.
2. A ping no longer compares the agent's status with the log's, if neither has changed.
3. People and agents have an authority of their own. We knew that OpenSSL sends the authority's
   certificate along, and had found no clean way to stop it. But it does so only if it finds its own
   issuer among those it trusts. With two authorities it does not, and a handshake fell from 900 to
   550 µs at each end. Resuming sessions as well would give 520 at the replica, so we did not.
4. A client waits 2.5 s before it tries another replica. The user of a paused replica pays a second more.

We expected that to be enough. It was not: a replica still took in only 300 agents a second.

**Porters** are processes that end TLS and carry the plain bytes to the replica, many connections over
one socket. A replica now takes in over 1,000 agents a second, and commits meanwhile. In a storm they
shake hands while the replica is still reading its state. The threads are gone.

After a kill the agents are now back before the election is over. After a pause the floor is the
3.5 s that an agent waits in silence.

## Why a porter is dumb

It could answer pings itself, and spare the replica a fifth of a core. But then an agent could be
content beside a replica that has hung, unless the porter held a lease, and the simulation would no
longer cover the whole agent protocol. A porter that only carries bytes serves HTTP as well.

A ready-made proxy such as HAProxy would end TLS too. But it opens one connection to the replica for
each caller, so every ping would still cost the replica a read and a write, and every site would
have one more program to install. We did not measure it.

A second, idle connection from each agent was the other design. It does nothing for the storm or for
users, and costs 27 KB for each of 12,000 more connections. We did not build it.

## What it costs

- Three more processes of 25 MiB at 12,000 servers, and more processor time in all: 36% of a core at
  rest became 33% and 45%.
- Two more hops for each request. Waking a process costs about as much as answering a ping, so we let
  a porter write at most every 5 ms (6dd50d3). The leader went from 0.68 to 0.60 of a core, but the
  median acknowledgement went from 12 to 17 ms, and we took it out. Now only agents' bytes wait, for
  20 ms at most, and go with any request that comes sooner (b461855). Within one cluster, switching
  back and forth, that took a replica from 0.59 and 0.63 of a core to 0.50, 0.50, 0.62 and 0.57. The
  machine was too noisy to tell the latencies apart.
- New things to attack. [An independent check](attacking-our-own-tls.md) found five defects.
- A porter accepts callers for a replica that is paused. Their requests end as unknown, where they
  used to be known to have done nothing.

## What the harder benchmark then showed

Only one running job in a hundred had been timed. The benchmark now has more jobs of two servers, and
more that loop alike, so that nearly half of those that cross racks are timed. We tried more waves,
other spines and pinned routes too. No mix got far past 500 timed jobs at 12,000 servers: with fewer
rivals timing has nothing to win, and with more it cannot. Three things broke.

- **Jobs were replanned with no fault at all.** [A second look](learning-profiles.md) at each learned
  profile ended that. The faults now also wait until no plan has changed for 30 s.
- **The burst took 4.6 s.** Each of the 400 starts solved its part of the graph, on trial and then in
  earnest, and the next start undid it. A flood is now started first and timed afterwards (aaf7578).
  The planner alone, three seeds:

  | | until the last start, s | servers' worth of time lost, once all is timed |
  | --- | --- | --- |
  | as it was | 1.9, 2.7, 2.9 | 193, 254, 261 |
  | no trial solves in a flood | 1.8, 1.8, 1.9 | 205, 233, 273 |
  | and timing afterwards | 1.0, 1.1, 1.4 | 222, 256, 280 |

  The loss may be a fourteenth higher, which is within the spread. It is 0.15% of the cluster.
- **Memory reached 981 MiB.** Jobs that are alike now share their strings (b13eb87). 120,000 of them
  take 177 MiB and not 232, or 253 after a snapshot. It costs 5 µs a job.

Snapshots are now written 64 KiB at a time and not 256, and garbage is collected after 5,000
allocations and not 20,000. Three spells of 500 submissions a second then had a 99th percentile of
37 to 42 ms, against 48 to 113 just before. On this machine that may be chance.

The load generator was a limit too. At 3,000 servers, two storms in four took 5.5 s, while one process
shook hands for 900 agents, one after another. No process now has more than a twelfth of the agents.
The next storm took 4.8 s. The stale leader is the only one listening for the first half second, so
nearly every agent queued at its one porter, which turned away 770 a second. A replica for 3,000
servers now has two, and so has the stale leader, which is built like one.

## The storm's last second

On separate machines the storm at 3,000 servers still took 5.1, 6.1 and 5.4 s. In the one we traced,
a leader had been elected after 2.5 s. But agents were still leaving the stale leader's queue, 800 a
second, until 4.5 s. An agent now gives a handshake only half its patience, 1.75 s at first, and then
tries the next replica (ddbb7f1). It still waits the whole time for a replica that has shaken hands and
is reading its state. The same machines then took 4.3 s, and two other sets 4.8 and 3.9.

The risk is the old one: a caller who gives up adds a handshake. At 12,000 servers the storm took 7.3 s
on machines that had given 7.5, 10.3 and 10.2. With 16 cores of a busy machine it took 8.3, 11.0, 9.3
and 15.3, and we have no run without the change to set beside those.

On one machine at 3,000 servers it gained nothing, and may have cost something. Old and new ran
alternately, two at a time on 16 cores each:

| `storm_s` | |
| --- | --- |
| the whole patience (bb06708) | 4.6, 4.3, 3.6, 3.7, 4.6, 4.5 |
| half for the handshake (ddbb7f1) | 4.0, 5.8, 4.5, 3.5, 4.8, 5.9 |

The change was not to blame. In every slow storm, all servers were up about 1.8 s after the first
acknowledgement, and a ping comes every 2 s. A leader that is elected after an outage doubts every
server, and the living report again. But an agent that had already come back, to the same replica as
before, had nothing new to say until its next ping. So the storm lasted longest when the agents were
*quickest*. A replica now reports such an agent at once, if it has heard from it within a ping's time
(5b7a1c7). Three storms on one machine took 4.2, 4.4 and 5.8 s before, and 3.4, 2.8 and 3.1 after.

Pings that wait in a porter had a cost that we missed. They made an agent's clock look 8 ms slow to
`hocket doctor`. An agent now reports only the error that a round trip proves.

The burst still took 3.1 to 4.0 s on machines of 8 cores, since each 8 starts waited for their commit.
A flood now starts 32 at a time. On three machines, before and after: 2.5 and 2.1, 1.7 and 1.4, 2.3 and
1.7. The slowest machine went from 4.0 to 2.1, 2.2 and 2.3.
