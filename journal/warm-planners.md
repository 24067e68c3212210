# A planner that is always warm

## The problem

A new leader had to brief its planner before it placed anything, and every added server called for a new briefing too.
`failover_s` counts only acknowledgements, so it hid both. At 12,000 servers with 21,382 jobs running and 140,000 queued, a
briefing took 3.3 to 3.8 s of the replica's processor time and then 4.2 to 5.4 s of the planner's. Before it came 1.5 s of waiting
for the election.

## Followers

| option | result |
| --- | --- |
| A faster briefing | Not built. It would have to be ten times as fast, and would still grow with the queue. |
| Pass the log's facts and decisions to the follower's planner | Not built. The log has no fact for a decision that took effect. Each new kind of decision would need a second path, and a missed one would show only after a failover. |
| Let the follower decide too, and drop its decisions | Not built. It costs a leader's planning, and the two drift apart at once. |
| Compare each changed job's introduction with the last one | **Chosen.** It reuses the briefing, which is tested already, and a job that changes often between two looks is told once. |

`Changes.replaced` has each job as it was before an entry, so nothing is stored for jobs that do not change. A wide job's
thousands of reports leave its introduction the same, and cost the planner nothing.

A follower's planner must not act on what it has seen. Each departure marks its neighbours to be timed again, and after a day
of following it would have replanned them all. So `stand_by` drops the marks, but for jobs on dead links. It learns nothing from
jobs that end either, since the log brings what the leader's planner has learned.

Taking over costs the replica 0.01 s, and the first round 0.15 to 0.30 s (processor time, three runs, a load of over 100).
A leader that is deposed is briefed again, since some of its decisions may never have reached the log.

The first version named the kinds of fact that belong to a job's record. A new kind, for kept servers, was then passed on as well
as derived. It now goes by whether a fact names a job. A follower was also attached to every state of the core's random tests, and
compared with a briefed planner. Three differences remained. Elements of one array that were queued again are in their order of
arrival, as in a leader's planner. Some servers' sure ends differed by seconds, probably since a lingering task's is told only once, also
to a leader's. And it had a room that the briefed one lacked, probably one of two that those tests made overlap.

## An added server

| option | result |
| --- | --- |
| Brief a second planner while the first goes on | Not built. It doubles the memory, and forgets all that the first had measured. |
| Keep spare servers and racks | Not built. Nobody knows which rack or pod the next will be in. |
| Grow every array in place | Not built for the network, where a new rack moves the core links' numbers. |
| Lengthen what goes by server, and lay out the network again | **Chosen.** Only the 932 jobs that span racks are entered again. |

That takes 0.07 to 0.12 s for one server. A rack's 25 in one round take 0.09 to 0.14 s, since the planner grows only once.
It still grows with the site, so at 100,000 servers expect about a second. A pool's first server, and a change of pools, pods,
stops or the maximum delay, still need a briefing. Logs of earlier releases raise the generation as they did.

## Standing at once

Standing is always safe, but a follower whose own link was reset would depose a sound leader. So replicas tell each other at once
who has hung up on them, and one stands when a majority say so of the leader. That costs one message's time. A leader that is
paused, or whose machine loses power, closes nothing and is still replaced after 1.5 s.

## When the store loses its leader too

A member of etcd passes a write on to its leader, and never answers if that has died. etcd elects another in 0.7 to 1.4 s, but a replica
waited out each call's deadline, so it tried again only after about 0.55, 1.2 and 2.1 s.

| option | result |
| --- | --- |
| A shorter election timeout | Not tried. A busy machine would have more false elections. |
| Send the request again every 0.1 s | Not built. It multiplies the writes of a store that is only slow. |
| While a call has no answer, ask the member for its term every 0.1 s, and give up when that rises | **Chosen.** It writes nothing. The outcome is unknown, as after a deadline. |

This is the time from killing etcd's leader until a write is confirmed, with three real members and no scheduler. Each version had
three alternate runs of nine kills, at a load of 99 to 129 on 32 cores. No confirmed write was lost.

| seconds | before | after |
| --- | --- | --- |
| each run's median | 1.41, 1.37, 1.38 | 1.21, 1.26, 1.18 |
| its worst | 4.88, 2.35, 1.41 | 1.56, 1.37, 1.37 |

**`placing_gap_s` has not been measured at 12,000 servers since.** Only 2 of the 27 old waits exceeded 2 s, so the store alone hardly explains four gaps of six
above that. The rest may be the reports of 4,000 agents that reconnect, behind which a start waits in the leader's inbox.

## Where the pause goes

A run of `bench/run scale --servers 4000 --load 0.5 --parts placing --seed 77102`, with five kills, traced every entry and round. The load was 60 to 110.

| kill | elected after, s | the first start is decided, s | the longest time with no start, s |
| --- | --- | --- | --- |
| 1 | 0.2 | 0.53 | 0.89 |
| 2 | 1.1 | 2.23 | 1.27, since some had been decided before |
| 3 | 1.2 | 1.44 | 1.66 |
| 4 | not until the member was back | | 12.43 |
| 5 | 1.0 | after 3.2 | 5.73 |

- **The fourth was the benchmark's fault.** It slept for a fixed time after a restart, and the last victim's member was still checking its copy. So the kill left one voter of three.
  The fifth came 3 s after the store had recovered from that. The benchmark now waits until every member votes and every replica has caught up, and then sleeps as before.
- **Agents that reconnect fill the leader's thread.** About 1,400 took 0.5 s of its processor, so 4,000 would take about 1.4. Added to etcd's election of 0.7 to 1.4 s, that fits the gaps at 12,000 servers.
  A start needs several entries in turn, and each then takes 0.2 to 0.4 s. The guess about the inbox seems wrong, since one entry takes up to 900 reports: it is the turns of the event loop that are long.
- **Every new leader's first round saved 64 recipes,** and its second waited for those to reach the log: 0.03, 0.43, 0.04 and 1.5 s. They now wait for its next look, 30 s later.
  The gain in `placing_gap_s` has not been measured.

Admitting agents more slowly would leave the thread room for starts, but it would lengthen `converged_s`, and was not tried. Behind relays no agent reconnects, so `--relays 3` should show the rest alone.

## With real processes

One run of `bench/run scale --servers 3000 --load 0.3 --parts placing --seed 5`, with 42,000 queued, on 32 cores with a load of about 60.
Two runs at 12,000 servers, this and the part `acks`, collapsed under a load of 90 before they measured anything. So **the targets are not shown.**

| | the longest time with no start, s |
| --- | --- |
| no fault, with only 15 cancellations a second | 0.74 |
| a rack added | 0.72 |
| three killed leaders | 0.68, 1.87, 1.33 |

In the slowest, the election's write took 1.3 s, probably while the store elected its own leader. No start was handed back.
A follower's planner used 0.01 of a core, and the leader's 0.12. Feeding it took about 0.008 of a follower's core at 150 submissions a second.
Each planner now holds the queue: the largest had 255 MiB here, and an empty one about 200. With 100,000 queued at 12,000 servers a leader's had 348.

## Planning while decisions are committed

A burst of 400 starts at 3,000 servers costs the planner 0.2 to 0.35 s of processor time and each replica 0.7 to 0.9 s, and the two
took turns. A replica's profile is flat, with no function over 7%. So the planner now decides up to four times, with no new facts, while
its starts go into the log. It stops after 0.2 s, so that slow searches do not keep an urgent job waiting.

That was dropped at first, since jobs of the benchmark's first wave waited beside free servers, twice. It was not to blame. The same
happened twice without it at 500 servers, and in the next run `why` said that such jobs waited for a better place. Fewer than 50 are no flood to the planner.
The benchmark now cancels such jobs as it fills its site, and still fails if any other waits.

These are bursts of 400 jobs of six servers on an idle site of 3,000, six to a run, on 32 cores with a load of 42 to 80.
The alternate runs had no limit of 0.2 s yet. Their loads differed too much, so the next were run side by side.

| seconds until the last ran: each run's median (and worst) | before | after |
| --- | --- | --- |
| alternately | 1.66 (2.06), 1.64 (2.17), 1.39 (1.80) | 1.03 (1.28), 1.93 (2.75), 0.92 (1.04) |
| side by side | 2.39 (5.03), 1.74 (2.27), 1.94 (2.90) | 2.12 (3.57), 1.48 (1.83), 1.80 (2.78) |

Side by side it was quicker in 15 bursts of 18, by about an eighth. That is about the planner's share, and too little for the target of
1.2 s at 12,000 servers. The rest is the replica's work for 4,800 reports, which relays would have to merge.

## An independent check

Random commands of every kind fed a follower's planner, which was compared with a briefed one about every ten entries: on two tiers,
pinned pods and two pools. After the fixes below, 150 streams of 1,500 entries agreed. Nothing in it grew over 9,000 entries.

| what was wrong | what was changed |
| --- | --- |
| An added server made every planner, the leader's too, forget the links that probes had found bad. | The growth carries those as well as the reported ones. |
| If the log showed two rooms overlapping for a moment, a follower lacked the second for good. It could also give that job's servers up on taking over. | It tries such rooms again as it stands by. |
| On a quiet site, a follower's dead or hung planner was noticed only as it took over. | It is asked something every second. |
| Each added server queued a copy of the whole cluster for the planner, and all were sent. | They are merged as they wait, and no longer on arrival. |
| A replica that had read only a new leader's first entry took it for quiet, and deposed it. Two simulated cold starts in eight had two elections, and a real one did. | An election is a sign of life. |

Two more were mended on reading. A stale word on whether a job is stoppable could outlast the window that it came in. And a follower
would have saved again every recipe whose flows it had seen.

Two differences remain. A lingering task's sure end is told once, as to a leader's planner, though a peer that starts late moves it in
a briefing. And while two rooms overlap, each planner keeps whichever it was told first.

No flapping was found with 1, 3 or 5 simulated replicas in a rolling restart, nor with 3 or 5 on one-way cuts, with connections reset in turn,
or with the store away. A change to any one field of the ledger, a server or a job changed its digest.

With real processes, 23 runs of eleven fault schedules on four clusters, one of five replicas, broke no promise. `bench/run scale --servers 500 --load 0.1
--parts failovers overload --seed 3` had no violation, disturbed no job, and had no election under overload. A killed leader cost 0.15 s, and a paused one 1.57 s.

## A test that changed

Followers' rounds draw from the simulation's random numbers, so every seed now runs differently. In one, no stop happened to
succeed, though every promise held. That seed is still judged, and the test now adds runs until it has seen a stop. Over 48 seeds there were 281 stops
before and 278 after, so that was chance.
