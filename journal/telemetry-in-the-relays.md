# Telemetry in the relays

**The problem.** At 100,000 servers with 145,000 jobs, an idle replica's thread used 0.61 of a core. Nearly half of that went to reports of loops that had not changed, and all three replicas
read each one. Without relays, a second path did the same by broadcasts between replicas. The rule is now that nothing which recurs costs the thread time for each server or running job.

**The design.** Each relay and proxy has a collector. A hash of the job names two that keep its track. The first makes a summary when something has changed, and each replica polls four times
a second with the number of the last that it took. [The manual](../docs/architecture.md#telemetry) says what is told when.

| option | why not |
| --- | --- |
| Relays only filter, and replicas keep the tracks (the prototype, 60 lines) | 0.13 to 0.31 core, but samples and losses were too few, stragglers were missed, and a stop was noticed late. |
| A process beside each replica keeps all tracks | Not built. It needs no hand-over, but does the whole site's work three times over, in a thread that more relays do not relieve. |
| One keeper for a job | Not built. A relay's restart would lose its samples, and the record against which slowed bursts are told. |
| Collectors push their news | Not built. Lost messages, restarts at either end and the pace each need a rule. One number in a poll does for all three. |

## Which reports are news

The planner learns from the stream of reports, so thinning can harm it. Synthetic reports of 16 loops, one each 10 s, went through each filter to the real `Learner`, with four seeds.
The compute grows after six hours. Each cell has the reports told in hours 2 to 6, and then how many reports after a step of 2%, and of 10%, the profile changed. A dash is not within the hour.

| noise in a loop | every report | a change of 3%, or 5 minutes | against the job's own jitter |
| --- | --- | --- | --- |
| 2% | 1,800; 10 to 17; 2 | 60; 332 or -; 60 | 8; 11 to 27; 3 |
| 10% | 1,800; 277 or -; 11 to 16 | 718; 65 or -; 24 to 42 | 8; -; 10 to 23 |
| 2%, correlated by 0.9 | 1,800; 19 to 126; 1 to 6 | 265; 158 to -; 0 to 72 | 8; **-**; 3 to 7 |
| 2%, and a stall in 1,000 loops | 1,800; 12 to 21; 2 | 106; 24 to -; 16 to 60 | 51; 23 to 48; 3 |

A fixed threshold is both chatty and deaf: it tells one report of a change, and the learner needs three. What is lost now is a small step inside correlated noise, where the full stream
also made 14 profiles for no reason. A single odd report is deliberately not news, since the learner would take a stream of picked-out checkpoints for the rule.
Reports are thinned and not joined, because a joined one has a faster fastest burst. Only the payoff of turns gets the means of what was left out.

## What it gained

`bench/run peak`, cores of the busiest replica's thread:

| | before | after |
| --- | --- | --- |
| 6,000 servers, 45 to 65 s after a cold start; this change by itself, alternately, on a busy machine | 0.13, 0.11, 0.11 | 0.10, 0.09, 0.10 |
| a relay in those runs | 0.10, 0.08, 0.09 | 0.11, 0.10, 0.09 |
| 100,000 servers, 20 to 35 s after a cold start, with the other work of this release; one quiet run | 0.61, by an earlier script | **0.25**, against a target of 0.2 |

In the last, summaries took 3% of the thread's time, snapshots 19%, and indexes for readers 17%. A relay used 0.36 of a core, without TLS.
Garbage collection took at most 27 ms in 20 s at 6,000 servers, and was left alone.

`tests/scheduler/test_work_at_rest.py` counts the lines that three simulated replicas run at 16 and at 400 full servers. A further server with its jobs costs 0.13 lines a second, and the limit is 0.4.
It does not see work inside one call to C, such as a difference of sets.

| other walks that went | what it was | gain by itself |
| --- | --- | --- |
| the calendar's upkeep | every placed job each 5 s, while there was any entry | 4.8 lines a second for each server |
| pings that a relay passes on | one in 15; now about 10 a second at most, with the worst clocks and expired credentials | 0.6 lines |
| other traffic | from nearly every real server each 30 s, to all replicas; the benchmark's servers send none | not measured |
| rack checks, and sessions against the log | every session each second | not measured |
| slow bursts, and detours under pinned routing | every running job each 15 s and 60 s | not measured |
| the search for a straggler's spare | every running job, at each report of each straggling job; now 30,000 jobs a second | not measured |
| repeated flows | each 10 minutes; the wait now doubles | not measured |

## What went wrong

Relays were killed and started in turn under 17,000 jobs, while a client compared jobs' samples with what it had seen before.

- **The wide job stopped counting as training,** and goodput fell by 19%. If one server's report was lost, the merger waited six reports for it. That is an old fault. It now waits only until all have told of later loops.
- **One job in 150 lost samples.** The cause was not traced, but a parcel to a relay that has just started can be dropped, and a test shows that this loses tracks. A hand-over is now confirmed or repeated.
  Until then a replica ignores the new keeper's short track. In the next run no sample was lost. One answer had only the last sample, when both keepers were starved, so that question now waits longer.
- **A job's share of holds stayed wrong** after a ramp, which had taught the filter a wide jitter. The share is now of the loops since the last news, and not since the last change.
- **After a start, summaries took 9% of the thread,** and flows 9 s of the planner before its first decision. A replica now takes a tenth as many for 15 s, and a briefing has only 100 jobs' flows.
  Neither change was measured at full size.
- **Nine running jobs were planned again after faults** in `bench/run scale`, where none should be. Two suspects were removed before the cause was traced (below). A run's early reports
  were 120 loops, of which a busy planner may skip too many, and are now 300. And a new planner was given the means of loops from before its time. The table of filters above is with 120.

## Plans that changed after a failover

A job's loop is its slowest server's, so a true declaration for two servers is 1.1% short. That is just at the limit of what the learner put down to chance.
It found such errors at any time from 12 to 380 loops. With thinned reports some were still unfound at the fault, and each new planner drew a fresh sample.

So the planner that starts a job now allows a declared loop 2 deviations, and not 4.5, once it has seen 96 loops. Later planners allow 4.5, or they would find what the first let stand.
Replacing every declared profile would be simpler, but would trade true ones for noisy ones. It was not tried.

`bench/run scale --servers 6000 --parts failovers` on a busy machine, with each new profile traced. One run each, with about 1,800 jobs that span servers:

| | `disturbed_jobs` | declared profiles that a later planner replaced | that the first replaced only after 144 loops or more |
| --- | --- | --- | --- |
| 120 early loops (29495ade undone) | **4** | 4 | not counted |
| 300, with the same seed | 0 | 0 | 521 of 1,644 |
| 300 and 2 deviations, with another seed | 0 | 0 | 0 of 1,625 |

Three of the four jobs had such a profile, and the fourth was a neighbour. In each of the last two runs, a later planner replaced one measured profile by chance. Neither job was timed.

A planner that hears of a declared job's loops before its flows learns its profile afresh. So a backlog of flows now goes first. That was found by reading, and no run showed it.

## What stands in the way

- Pings of agents that have no relay still reach the thread, since its rules of silence rest on them.
- Every 5 s a digest copies the table of jobs, and compares each record with the last digest's. That is 3 lines a second for each server, and the test leaves it out.
  So it does the audit of all records, which keeps to a fixed share of the thread.
- A reservation by count has its servers looked at every 5 s, and the whole pool while a broken one has no replacement.
- `status` of a running job makes a round trip to a collector. Behind relays it took about 21 ms on a busy machine, of which a proxy's batching can be 20.
- If both keepers of a job are lost within seconds, its samples begin afresh. Its losses stay, since replicas add those up.
