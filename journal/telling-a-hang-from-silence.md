# Telling a hang from silence

## The problem

A hung job holds its servers until its time limit, and many have none. Replicas get every job's loops as
telemetry, so the obvious rule is "no loops for a while". But that is also just what a lost report, a
paused agent or a new leader looks like, and a wrong restart throws away work.

## Options

| who decides | what goes wrong |
| --- | --- |
| the leader, from missing telemetry | every fault needs an excuse of its own, and a new leader has forgotten the job's pauses |
| the agent, which ends its own rank | one server's word is enough, so a job that waits for a cut-off peer is ended |
| every agent says that its rank has stalled, and the log adds that up (kept) | a report in the log for each server, when it stalls and when it goes on |

Only the last was built. A stall is part of the agent's status, which is whole, repeated until the log has
it, and already outlives leaders. No lack of a message can then make a job hung.

Two stale words remained. After a partition the job's connections may take a while to wake, and every
agent would at once say "stalled". So an agent counts only time in which it was running and connected. And
a stall may be reported late, or by an agent that is then paused. So a restart waits 10 s, with every
server connected: by then such an agent has corrected itself, or is silent.

## The limit

Four times the longest pause, and 40 s at least. The 40 s is what the target of 90 s leaves, after 10 s
to confirm, 10 s of grace and a real job's start-up. The four is a judgement, and was not fitted to any
record of real pauses. The longest pause is kept in the launch table. Kept in the agent, it would be lost
in a restart, after which the job's next evaluation would pass for a hang. The time since the last loop
is kept there too. At first it was not, and an agent that kept restarting made 20 s into 200.

No rule can tell a job's *first* long pause from a hang. So a restart must be asked for, and
`--hung-after` lets the user say how long is too long.

## Measured

`bench/run hangs`: seconds from freezing one process until the job loops again. The jobs ignore their
warning, and start in under a second, which PyTorch does not. The machine was heavily loaded.

| job | four runs |
| --- | --- |
| three servers, a loop of 0.3 s | 62.3, 64.0, 63.4, 62.8 |
| one server, 0.1 s | 62.6, 62.8, 63.0, 63.6 |
| two servers, 6 s | 66.7, 70.1, 69.7, 71.8 |
| two servers and no gate, 0.5 s | 69.0, 69.8, 69.5, 68.6 |

By arithmetic, a loop of over about 12 s misses the 90 s.

## The slowest server

Each loop's slowest server is already known, from merging the servers' reports. We count loops, and do not
compare means: among many servers with noisy steps, some server's mean is always the highest. In the lab a
server that was given 20% more compute was named, with that figure, when we first looked after 21 s.
