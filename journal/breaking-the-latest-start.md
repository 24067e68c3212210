# Trying to break the latest start

[P14](../docs/promises.md) says that the first job in the queue starts by its latest start. The rule
that keeps it is short: start no job that could still be in the way then. This page is about all that
surrounds that rule, which is where it broke.

## How it was attacked

`tests/scheduler/queueing` runs the real state machine and planner on simulated time. Jobs lie, ask for
limits of a minute or a month or none, sit out their grace, refuse to save, and end one task early. An
operator meanwhile changes leaders, quotas and servers, and starts are handed back. A referee works out
from the log, by brute force, when limits guarantee room. It checks that each promise is no later than
that allows, is never put off, and is kept. The fault simulation has a like checker.

The first version failed 23 of 45 random streams. Some of those were the referee's own mistakes.

## What broke it

| hole | what happened | now |
| --- | --- | --- |
| A job ends one of its tasks | The rest counted as having no limit, so any long job could take the first's servers. | They keep their job's limit. |
| Servers are kept while a job saves | The first could wait 30 minutes past its time beside idle servers. | All rooms are given up at the latest start. |
| A start is handed back | A job that had only just become first had nothing in the log, and lost its place. | The start carries its standing. |
| An agent reconnects | For that second the promise seemed lost, and a job of 30 days was let in. | A silent server is counted on for 15 s. |
| A quota holds the first back | It came back with its old promise, and broke the next job's. | It loses its promise. |
| Older jobs return to the queue | Thirty of them hid the first from the planner. | A promised job is ahead of its priority. |
| The maximum delay is raised | The first waited for a better place past its time. | It is overdue at its latest start. |

For reconnecting agents, the planner first timed the 15 s itself, from when it saw that the promise
lacked servers. That was hidden state: each new leader waited again for servers that had long been
drained, and named another first job meanwhile, in 6 of 200 streams. Now the log says when each
server fell silent.

## What was seen afterwards

- No failure in 500 streams, with about 5,000 promises, nor in 200 runs of the fault simulation.
- A new leader had the same first job and latest start in all of 200 streams. Its next starts differed
  in 5 of the 127 that had any, because it estimates run times afresh from the few runs in the log.
  With those estimates held still they differed in 1 of 128, for a reason that was not found then.

## What else a new leader did not know

Printing both planners' state at the first decision that differed, in 1,000 streams, found four things.

| hidden state | now |
| --- | --- |
| When a room was first kept. Each new leader waited its 30 minutes again. | It is dated from its stops, which the log has. |
| The site's usual times. A new leader counted each run twice, under its recipe and its user's habit, and no saves or loads. | Each counts once. |
| When a waiting job last looked for jobs to stop, which it does every two minutes. If a server comes free between two looks, another job may borrow it. | Unchanged. |
| Run times. A running job keeps the estimate that it started with, and a new leader makes another from the last 8 runs of each recipe. | Unchanged. |

With the last two held still, the next starts were the same in all 615 streams that had any. With nothing held
still they differed in 9 of 247, so the two cures did not move that figure. Both that remain are guesses, of which either
leader's is as good, and the first job and its latest start never differed.

Still open: a job that stepped aside because servers failed takes its place back with them, and the job
that was first meanwhile then misses its time. One of the two must, and the older promise was preferred.

## A promise that counted a refused start

A job often becomes first because the one ahead of it has just been started, so its promise counts a start that is not yet in
the log. If that start was refused, or its job was held or cancelled, the promise stayed later than limits gave, by as much as
that job's limit. That failed 4 seeds in 3,600 of the fault simulation, and 18 in 60 where changes were aimed at starts.

| option | |
| --- | --- |
| Promise in the next round | Jobs that start meanwhile are bound by nothing in the log, so a new leader would promise later still. |
| Drop the promise with the start | A user whose starts keep being dropped could keep another's promise out of the log. |
| Always promise no more than limits now give, plus the delay | Every early end would leave packing less freedom, and add an entry. It was not measured. |
| Do that for the first 15 s | Chosen. It needs only `first_s`, which the log has, so a new leader does the same. |

The checker had allowed no change to a promise. It now allows none but an earlier time, which must then be kept, and a promise
that counted a refused start must be right within 0.5 s. Without the cure that failed 4 of 24 seeds with sweeps. With it, P14 held in 300 new
seeds each with limits, pools and sweeps: 8,812 refused starts, and 2,584 promises brought forward, many for jobs that
merely ended early. On six sites without stops, with one seed each, goodput was the same to 0.1 point.

One of the 900 failed P9 instead. The final comparison came 1.2 ms after a commit that no replica had yet heard of.
