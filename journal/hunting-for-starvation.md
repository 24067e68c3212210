# Hunting for starvation

## The problem

The fault tests passed, and the goodput was good. But every workload had all its servers and links up,
gangs whose ranks ended together, and a queue that came to an end. So two independent checks drove the
real planner with the real state machine, under endless streams of jobs and random operator commands.
They asked one thing: does a job that could run ever fail to start, or start where it cannot run?

It did, in nine ways. Three need no fault and no operator.

## What they found

| | before | after |
| --- | --- | --- |
| A large job lost its gathered servers whenever [ranks lingered](launches-and-incarnations.md). | not started in 2 h | 79 s |
| Patience was worked out only when a server was idle. Behind jobs of one accelerator none ever is, so a first guess stayed. | 25.5 h, where 1.5 was due | 3.3 h |
| A job of one server counted on the servers of a long job, so small jobs went on joining the others. | not started in 7 days, at priority 10 | 2 to 3.2 h |
| It counted on a rack whose links were down in the same way. | not started in 60 h | 0.9 h |
| Under best-fit, a job larger than the servers that were up stopped all the rest. That is also our fallback, and the twin. | not started in 30 days | at once |
| An idle cluster of small racks, some servers drained, waited for better holes. | up to 2 h, or 1,112 h with the last | at once |
| Jobs were placed across a rack whose links were down. | 11 of 151 | 0 of 143 |
| A failover just after a link went down left flows pinned to it. | 36 of 36 | 0 |
| A congested job stayed on a dead link, since a live route was not a fifth better. | 2 of 771 | 0 of those 2 |

## What they have in common

Most came from treating a rule as a price. A dead link cost at most the job's own time, so it could
be cheaper than a few more pieces. Our first fix counted only connected servers as room. It was not
enough, and such a piece is now simply forbidden.

The rest came from counting on servers that would not come. We did not try to predict which will. A job
that has been due for an hour counts on none, and nobody joins a shared server until it has room. We
tried no other length of time.

## What it costs

Nothing that we can measure. `tallow-full` and `narrow` give 97.8 and 96.9%, as before. Of the 21 kinds
in `bench/run general`, three moved with the second set of fixes, each by under 0.005 of the gap.

About 5,400 more random streams then had no crossing. Five jobs waited long, all in queues 30 deep: four
for 21 to 23 hours, and one of priority 10 for 5.5.

`tests/scheduler/test_agreement.py` keeps a small form of the first check. With 600 seeds it found one
more bug: turns that were on their way could reach a gang that had just been disbanded, and stay.
