# Keeping the guard on real logs

## The problem

No size or pattern of job may wait much longer than under best-fit. The first version ran a twin of
the cluster under best-fit, and made a job due at 1.15 times its own wait there, plus 0.4 times the
usual one, plus 15 minutes. That adds up to more than the guard allows, and held only because jobs
seldom used it all. On real logs they did.

## Two rules that mirror the guard

By Little's law a group's mean wait is in proportion to the length of its queue. So the planner
compares queue lengths with the twin, now called the shadow, and makes just enough jobs due. A second
rule bounds each job by the longest recent waits there.

With that alone, the guard broke on 11 of 24 real weeks, once by a factor of 2.6. Two things were wrong.

**The shadow drifted.** Where it is ahead it must guess how long a job runs, and real run times have
long tails. A guess that was too short was never put right, so it got further ahead, and guessed more.

| mean wait, s | real best-fit | the shadow | with the debt |
| --- | --- | --- | --- |
| a week of GPU jobs, one server or less | 12,976 | 20,254 | 13,563 |
| ThetaGPU, 2 to 8 servers | 98,551 | 34,342 | 105,353 |
| Theta, over 32 servers | 109,808 | 61,063 | 132,732 |
| Theta without limits, over 32 servers | 137,438 | 60,168 | 53,625 |

Now each error becomes a debt of work, repaid by running the shadow's clock slow or fast. The last row
shows that it is no cure. Replaying the shadow's history with hindsight would be exact, and was not
built: it needs a compiled best-fit, and placements for the network's losses.

**Due jobs went in the order in which they became due.** When the shadow was too fast everything was due,
the queue became first come, first served, and small jobs lost their backfill. Now urgency is a ratio
to the shadow, and the highest goes first, so an error that is common to all groups harms none.

Together these took the broken weeks from 11 to 3.

## What else was tried

| idea | result |
| --- | --- |
| letting the shadow guess short, to be safe | worse for the guard (+0.1 to +0.2) and for goodput (to -1.8) |
| charging a job in the shadow for the harm that it does to others, as the twin did | 0.2 to 0.3 more of the guard used: each collision was counted twice |
| no reserving where a large job is expected to end anyway | -1 on Theta: the expectation is too often wrong |
| lending kept servers by time limits as well as by estimates | +0.9 on Theta; kept |
| holding smaller jobs to a part of the shadow's queue | kept: see below |

The shadow overestimates small jobs' waits, by 10 to 100%, and underestimates large ones'. Guessed run
times vary less than real ones, so its large jobs gather their servers sooner and less is backfilled.
Holding smaller jobs to a part of its queue corrects that on average. It costs up to 0.7 point on logs
of large jobs, because small jobs that start early are not there to fill gaps later.

## Where it stands

The guard does not hold by construction, since the shadow is an estimate. It holds with room to spare
where the network makes best-fit slow. Where it does not, there is no room at all, and a small error in the
shadow is enough. [The results](results-on-real-logs.md) count the misses.
