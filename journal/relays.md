# Relays

## The problem

At 100,000 full servers a replica's thread used 0.9 of a core, and a killed follower left 45,100 servers silent after a minute. Three costs grow with the site.
A ping costs the thread 27 µs, every 2 s. A report of loops costs 35 µs on every replica. And a dead replica costs each of its agents a handshake and an entry.

## What was chosen

Only the chosen design was built. The others were rejected by the reasons and sums given here.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Is a relay a proxy that runs elsewhere? | It shares the proxies' listener, TLS, rate limit and framing, and reaches a replica through a proxy, as one caller at the agents' port. One class serves an agent either way. | The mux itself passes bytes, and its streams end with it. A relay must read messages, and outlive its connection. |
| Small sites | They have no relays, and nothing changes. | Proxies as relays would die with their replica, and gain little below 30,000 servers. |
| Whom does the log name? | The relay. Replicas say in their greetings whose home they are. | Naming the replica costs an entry for each agent at each move. |
| Who merges a job's loops? | One relay, by the hash of the job. It tells every replica. | Merging only a relay's own agents gains nothing for a job that is spread over relays. Workers would be one more kind of process. |
| Who finds stragglers? | The replicas, from four numbers a loop. | In the relay, a job's record of its best burst would die with it, and a slow link could be blamed on a server. |
| Which relay does an agent use? | Two that follow from its number, and then a replica. | With no way round, two dead relays would have sound servers switched off. With random choices, nobody could tell which agents to send back. |
| Who vouches for a relay? | The callers' authority, whose other certificates are no good for serving. | The replicas' would let a relay pose as one to users. A fourth authority would have to be added to every site. |

A replica used each ping to look again at a status that the log lacked, and as proof of life. It now asks the relay for an agent's next ping while that
session is unsettled. So a relay's stored status alone does not bring back a server that the log has as silent, unless the agent was heard within the last ping.

A new home that is a few entries behind would make every agent hang up, since its orders would be older. So a relay waits for one that has passed its last home.

## The replica's cost of a report

With pings gone, reports of loops were 16% of the thread's samples at 12,000 servers, and 29% in the jobs' first minute. These are processor times, alternately, on a machine with a load of 50 to 60.

| change | before | after |
| --- | --- | --- |
| Stragglers get a report's 25 loops at once, as one array; a job of two servers, µs | 71, 92, 63 | 38, 36, 30 |
| A measurement as an array, without its fields' names; one server, µs | 11, 13, 14 | 13, 14, 10 |
| the same, bytes | 267 | 216 |
| One record a job for goodput in place of five, and one buffer of samples; one server, 60,000 jobs, µs | 21, 16, 25 | 17, 16, 19 |
| A digest walks 180,000 unchanged jobs in step, and looks none up, ms | 193, 144, 165 | 50, 49, 99 |

The second and the fourth rows are within the noise.

## Runs on one machine

`bench/run scale --parts relays` ran once for each column, on 32 cores that had a load of 30 to 100 from other work. The benchmark's agents sent no reports of use yet.
"Busy" is with 10 short jobs a second. Jobs of 8 servers (`--job-size 64`) are the workload of the figure of 0.9. There is no run of the old code beside these.

| | 12,000 servers, the usual mix | 40,000, jobs of 8 servers |
| --- | --- | --- |
| the changes above | none | all |
| relays; running jobs | 3; 21,382 | 5; 4,500 |
| the busiest replica, cores | | 0.10 |
| the same when busy | 0.28 | 0.24 |
| a relay, cores; MiB | 0.23; 243 | 0.34; 337 |
| agents that reconnect when the leader is killed | 0 | 0 |
| until every agent has the new epoch, s | 1.1 | 2.4 |
| until a killed relay's agents are all elsewhere, s | 5.8 | 6.1 |
| jobs lost; violations | 0; 0 | 0; 0 |

In proportion, 100,000 servers would cost a replica 0.25 of a core, and 0.39 when busy. That is an estimate.

The fault run's cluster with relays then played its ten schedules with no violation: 22 faults, 3,992 jobs and two power-offs.
Its hostile user had ended at the start, for an unrelated bug.

## What went wrong

- **40,000 servers with the usual mix of jobs never filled.** The planner started 100 to 180 small jobs a second, and a batch outlasted the benchmark's 180 s.
  Half the planner's time went to the first job's latest start, which reads every server, and a quarter to learning from reports. The benchmark now waits while there is progress.
- **100,000 servers were stopped at 50,000,** when other work took the load to 170. The starved replicas held three elections, and relays changed homes back and forth,
  each time with 4,000 sessions. No relay dropped its agents, but 8,236 handshakes timed out, and as many agents were later sent on. Whether such moves can keep a slow replica slow is not known.
- **The storm took 40 s** at 3,000 servers with three relays, at that load. The replicas needed 25 s of it to elect a leader. No job was disturbed. It was not repeated.
- **The fault run found agents that did not return.** An agent that may be unable to reach its relay is sent back ever less often. That wait stayed long after a return that had worked,
  so after `cut-off-relay` and then `mute-relay` a relay had no agents for over 60 s. The wait is now forgotten once the log shows the agent at its relay.
  A later run failed likewise after `cut-off-relay`: a relay's move to another home began its 30 s of calm anew. Now only 3 s without a home do, and an agent's stay is dated by the log.
- **After a cold start about half of 17,000 agents were at the replicas,** where they had waited while the relays still refused them. Sending them on took 14,241 reconnections and 40 s.
  At 100,000 that half is what overloads a replica. One that is just back now turns such agents away for 1.5 s. In a cold start of 6,000, 449 then had to be sent on from a replica.
- The first run on separate addresses reported P1 and P9 for one job. The benchmark had submitted it as a user whose jobs its last look does not list.

## The question for separate machines

On one machine the agents, relays and replicas take each other's cores and caches, and no packet crosses a network. With cores of its own, does a replica of 100,000 full servers use at most 0.3 of a core,
and does no agent reconnect when the leader dies? And how much more does it use with the usual mix, which has 180,000 jobs in place of 11,000? By the costs above that adds about 0.2.

## The answer

**The target is met with jobs of 8 servers while none starts, and missed by a factor of two with the usual mix.** No agent reconnected in either.

`python -m bench.scale.relays_apart --servers 100000` ran once with `--job-size 64`, and once with `--policy best-fit`, since the planner starts too few jobs a second to fill the mix soon.
So no job of the mix was timed. There were 18 virtual machines: the users' had 2 cores, and those of three replicas, of six pairs of relays and eight of agents had 4.
Their traffic went through tunnels that use their own cores, which is why they were many and small. Equal relays cost from 0.35 to 0.53 of a core, so the machines were uneven.
The site was 90% full. The agents are real, with stand-in jobs that report loops, flows and use. The quiet time was lengthened from 30 to 120 s, or it could have missed the reports of use.
Both runs are from before the changes to the agent that are described below.

| | jobs of 8 servers | the usual mix |
| --- | --- | --- |
| running jobs; across racks; timed | 11,250; 11,172; 74 | 180,630; 7,336; 0 |
| each replica's own process, cores | 0.24, 0.23, 0.25 | 0.56, 0.56, 0.65 |
| its thread in the worst 10 s | 0.33 | 0.72 |
| with 10 starts a second, for 29 s | 0.28, 0.27, 0.32 | 0.60, 0.62, 0.61 |
| its thread while the site fills | up to 0.62 | up to 0.99 |
| a replica with its planner and proxies, MiB | 1,490 | 2,325 |
| the busiest relay, cores; MiB | 0.57; 323 | 0.56; 354 |
| agents that reconnect when the leader is killed, or in the 150 s before | 0 | 0 |
| until every agent has the new epoch, s | 2.1 | 1.8 |
| a killed relay of 8,334 agents: reconnections; s | 8,342; 10.1 | 8,348; 10.3 |
| unprovoked elections; jobs lost; violations | 0; 0; 0 | 0; 0; 0 |

In the first run the proxies took a further 0.08 of a core, the store 0.05 to 0.07, and the leader's planner 0.26.

- **The guess for the mix was wrong.** It adds 0.3 to 0.4, and not 0.2. Of 903 samples of a follower's thread, recording loops had 33%, digests 11%, `Looping.expire` 9%,
  decoding 7% and the sweep of sessions 6%. No one of these would close the gap. Each replica still records every report of every one-server job. Sums by relay were not tried.
- **Agents did reconnect while the site filled.** In the first run about 2,200 left a relay, and a few hundred servers were briefly silent. Those named in the log were all of one machine of agents,
  which was 70 to 92% busy. In the second there were 18,300 departures from relays and 10,300 from replicas, mostly in the minute after 35,000 agents started at once.
  That fits an overflow to second choices, from which they were sent back after 30 s. No such burst has been tried with all 100,000.

## An independent check

Mended:

- **Lost relays could have had a sound server switched off.** An agent had one patience for all doors, and doubled it at each timeout. With both its relays and a replica lost,
  as with one rack, it reached a sound replica after up to 18.8 s, or 22.3 if the lost one was paused. With the least `silent_s`, a power-off is allowed from 17 s.
  Each relay now has its own patience, which gives 13.8 and 15.5 s. These are sums on a fake clock, with the longest waits; no lab switched a server off.
  The price is that a second relay gets 1.75 s for a handshake in place of 3.5, so in a storm more agents may overflow to replicas. That was not measured.
- **The fault schedules were not strict.** A planted relay that never lets its agents go passed `cut-off-relay` with no violation. Silent servers counted as having left the relay,
  the limits forbid a power-off while a third of them are silent, and a new job ran on the rest. Now every server must be heard elsewhere within 20 s, with no second try, and the planted bug is caught.
  `lost-home` now counts the agents that reconnect, which nothing did. The rule for a whole cluster allowed one stray agent, and now allows none. `relays-and-home` is new.
  The eleven schedules then passed, with the hostile user: 26 faults, 4,283 jobs, two due power-offs and no violation. These changes have had no check by a third person.
- The log blamed silences on "replica 1006". It now says `relay-6`.
- A relay that runs on two machines, as after a move, takes its own connections over several times a second. Its servers were briefly silent, and their job ran on. The replicas now log the cause.
- In the benchmark each replica's machine asked who led at the moment of the kill, so a slow one could have killed the next leader too.

Sound through relays, on small labs: 38 existing tests of steps, `srun`, stops, restores, copied credentials and kept servers; a step's 750 lines of input and output, each once and in order,
while a home was killed and relays were paused and killed; a job with agents at a relay and a replica, with its straggler and its use; a revoked relay, whose agent had moved in 5.9 s;
and a site of the last release that was upgraded and given relays under a running job. A log of 23 MB took 6.3 s through a relay and 4.8 without, and as much from a step 8.7 and 8.1, once each at a load of 110.

Six of the other fault schedules passed behind relays: `changed-credentials`, `changed-data-folder`, `stop-and-failover`, `full-store`, `rolling-restart` and `restore`.
`live-fence` and `agent-restarts` never reached their situations, since they need an agent at a replica. `revoked-agent` failed P11, since its agent never returned to its relay:
the schedule renews only the tap's credentials, and the agent's own were rightly refused.

## What a running job costs

The guess was that something visits every job each second. Nothing in the profile does. A one-server job reports every 30 s, so 180,000 send each replica 6,000 reports a second,
each about a job that has long left the processor's cache. These are milliseconds of processor a second, for the telemetry and sessions alone with 180,000 such jobs and
33,000 sessions. The versions ran side by side, three times, at a load of about 80.

| change | before | after |
| --- | --- | --- |
| `Looping.expire` has a list for each second, in place of a heap of all jobs. A job drops out up to a second later. | 30.9, 32.2, 25.8 | 2.6, 2.4, 2.2 |
| A sweep seeks the worst clocks among those already named and those that have pinged since, and not among all sessions. | 8.9, 7.8, 9.2 | 3.1, 3.2, 3.2 |
| none: decoding and recording the reports | 83, 85, 75 | 82, 74, 66 |

Those two had 12% of the profile's samples, so 0.65 of a core should now be about 0.58. That is an estimate, and **still a miss.** With 11,250 jobs the thread already uses 0.25,
so the target leaves almost nothing for small jobs. Relays would have to keep their samples and send only sums, and digests would have to follow the changes without walking the state.
Neither was built. Reports every 60 s would save about 0.04 more, but `hocket status` would show older loops.
