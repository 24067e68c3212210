# Presence by relay, and reports in bulk

## The problem

At 100,000 full servers nothing started for 99 s, or for over 180, after all replicas were killed. 8,000 servers losing power deposed a leader, and a job of 16,384 servers took 10 s to restart.
Each event cost the replicas' thread several messages and one command for every server. Relays also dropped their agents after 5 s with no replica, so every outage ended in 100,000 handshakes.

All figures here are single runs on 32 cores that others kept at a load of 30 to 60, so they are up to twice as slow as on quiet ones. Runs of a site are
`bench/run peak --servers 24000 --load 0.3`, with three relays and 34,807 jobs. Its agents are the real class, and fall back as real ones do.

## What each change gained

| change | measured | before | after |
| --- | --- | --- | --- |
| one command for a step of a gang | applying 16,384 exits; readinesses; starts, CPU s | 3.8; 0.72; 1.4 | 0.65; 0.08; 0.21 |
| one command for servers that return | applying one, µs | 58 | 22 |
| relays keep their agents, vouch for them, and join at the home's pace | storm, until all are up, s | over 60 | 12 |
| | the same, until the first start, s | 13.2 | 11.7, of which 6.7 pass before the first acknowledgement |
| relays take agents while they have no home, and turn away callers beyond 256 | cold start, all up; first start, s | 86; 28 | 75; 45, which is worse |
| agents wait for a busy relay | the same | 75; 45 | 31; 24, of which 23 pass before the first acknowledgement |
| a relay doubts a dark row | longest gap in starts as a hall goes off and returns, s | 3.4 (1,920 servers) | 2.1 (7,000 servers, on a site with a job of 16,384) |
| launches from a common part, and a kept secret | telling 5,461 servers to stop, CPU s | 0.60 | 0.27 |
| a recovery's wait counts from the stop | from the last exit to the planner, s | 1.0 to 1.25 | 0, by construction |

The first row's "before" is 16,384 times the cost of one report in a job of 4,096. The run that shows 31 s also had a quicker briefing of the planner.

## Decisions

**Who can tell an outage from a cut?** A relay cannot: both look like silence, or like refusals.

- *A fixed time,* as the prototype's ten minutes, hides servers for that long, and automatic fencing switches them off.
- *Most relays agreeing* fails when a firewall parts all relays from the replicas. It also needs links among relays that no replica has admitted.
- *Every agent searching* is the storm of handshakes again.
- *A few scouts* was chosen. Only an agent knows whether it could be served elsewhere, and if none can, keeping them harms nobody. Three a second let a cut relay go as soon as before, after 5 s.

Sampling can miss the few agents that could get through, and a revoked relay asks for no scout. So an agent whose relay has no fresh pass also looks by its own timer, every 30 to 60 s.
The first version did that by chance, at each message of the relay. An independent reading showed that this had no bound.

**The leader asks the relays, and does not mark everybody.** To mark a server and hear it again costs each replica about 40 µs to apply, and as much again in digests, indexes and the planner's facts.
A relay vouches only for agents that it heard in the last 2.5 s, and whose status is from 10 s before the outage. The rest are marked as before, with the outage's length, so their charges stay right.
That a roll call is due stands in the log, since a leader that died during one would otherwise leave its successor trusting old records.

**Everybody is told again, but slowly.** The prototype had the relay say up to which position each agent was told. That is wrong after a replica has diverged, after a new sealing key, and for lost peers,
which are in no list of changes. Now a new home tells at once those whose job is starting, stopping or changing, and the rest at 500 a second. The first group is only a guess at urgency, and nothing rests on it.

**A bitmap needs a digest.** A report names its agent's incarnation, so that a dead agent's late word counts for nothing. A command for many carries one hash of all their incarnations, is refused whole if it differs,
and is then made again. A position in each server's record would have done too, at the cost of a stored field.

**Times.** A status that a relay has kept is old, and the test for news ignored its age. So after a storm no task's start would have been corrected for the time that the log missed.
The age now counts, and the corrections travel with the servers' return. That is one change of a record for each running task, paced like the returns.

## Wrong guesses

- That the cold start was the thread's fault. Most of it was a collapse at the relays: a handshake waited for longer than the agent's 1.75 s, the agent avoided that relay for 20 s, and the relay shook hands with callers that had left.
- That turning callers away would be enough. Half of the agents then sat at their second relay, and each moved back at the cost of two handshakes and a silence. That made the first start later than before.
- That those moves could be spread over ten minutes. A trickle of 20 silences a second is enough to have the placement of a wide job refused again and again. Such agents now stay.
- That a power cut's gap came from load. The planner kept placing jobs in the dark hall for the 6 s until its loss was noticed.

## At full size

One run of `bench/run peak` on 32 quiet cores, before a relay doubted dark rows, agents stayed at their second relay, launches had a common part, and joins made way for a briefing:

| s | first acknowledgement | first start | target |
| --- | --- | --- | --- |
| storm | 14.6 | 44 | 20 |
| cold start | 24 | 55.5 | 35 |
| the wide job's restart | | 10.7 | 5 |
| the longest gap as 8,000 servers go off and return, with no election | | 0.7 | 2 |

Before all of this, that cold start had no start in 200 s. The leader's thread was nine tenths busy in both starts, and the planner's briefing had to share it. Telling agents again, then at 2,500 a second, took 13%.
So that pace was cut to a fifth, and so is that of joins while a replica briefs its planner. Neither has been measured by itself.

## What stands in the way

- **A wide restart.** With 16,384 servers it took 11.4 s at a load of 50, before the last two changes. One replica's own work for a third of them is now 2.3 CPU s: the stop 0.27, exits 0.83, placing 0.54, and the order to begin 0.64.
  To that come 0.5 s in which a fence probes, about 1 s of the planner, and the digests and indexes that share the thread. A launch still costs about 50 µs, since each has its own sealed ticket.
  Only a relay that makes launches from one message for the gang would remove that, and it would then have to read orders and hold keys.
- **A storm is now the replica's own start.** Each relay had a home within a second of the election.
- **A hall that returns** registers one server at a time, since each has its own address, machine and lost tasks. 7,000 took 27 s on the loaded machine, with an acknowledgement's p99 at 4 s, while a job of 16,384 servers failed and restarted.
- Agents without relays gain only the bulk commands. They still reconnect after an outage, and their losses take 6 s to notice.
