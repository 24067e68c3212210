# Why the slowest acknowledgements got slower

## The problem

At 12,000 servers `ack_p99_ms` rose from 25 to 35 in release 0.2 to 49 to 52. The replicas' digests were suspected.

## What was measured

The machine had a load of 50 to 200. Runs at 12,000 and at 4,000 servers collapsed, and the p99 of others varied from 70 to 344 ms.
So all figures here are processor times, and **the p99 itself was not measured again.**

The replicas of 0.2 and of this release were sampled for 60 s at 3,000 servers and 150 submissions a second, one run each. This
release had the small steps below, but not the rest.

| samples of 4 ms, in three replicas | 0.2 | now |
| --- | --- | --- |
| in all | 12,312 | 15,210 |
| hashing every record anew | | 1,022 |
| the digest of each 5 s | | 463 |
| merging telemetry, of which looking for stragglers | 737, 0 | 1,268, 162 |
| feeding followers' planners | | 241 |

The digests were half of the increase. They also came all at once: steps of 1 to 2 ms with rests of 5, and with no rest when
the next digest was due, on all replicas at the same time. A request needs about eight turns of the event loop, and waits in each.

## What was changed

| change | gain by itself |
| --- | --- |
| Steps of a tenth the size, at an even pace, and the rehash beside the digests that are due | A step takes 0.1 ms, and 0.8 at most. In a model of the thread at 65% load the p99 was 21 and 16 ms, against 19 and 18 before and 13 with no digests. So that model shows **no gain.** |
| Hashing a queued job's spec from its packed bytes | 6.6 µs a record, for 14 to 19. |
| Running totals for goodput | Three sums over all running jobs no longer run each second. Not timed. |
| Judging each rack check once | A pass over all of a replica's agents no longer runs each second. Not timed. |

The comparison is as strict as it was. A record that is changed in place shows within the same time, because the rehash now
begins a fifth sooner and takes a fifth of its period.

## What is left

Copying the state's references takes 3 ms with 50,000 jobs, and freeing the last copy 1.5 ms. Neither is in steps.

The longest turns were young garbage collections, of 20 to 34 ms about every 6 to 8 s. They walk 25,000 objects, over half of
them tuples. The first guess was that they walked the copied jobs, but those are not tracked. Collecting more often would shorten
each, but bring on more full collections, and was not tried.

## A second look, at 12,000 servers

The p99 had since risen to 57 to 79 ms. The leader's stack was sampled every 2 ms for 20 s, at 500 submissions a second. Each column
is one run on 8 cores of a busy machine, so differences of a third may be noise.

| | 0.2 | before | after |
| --- | --- | --- | --- |
| the machine's load | 68 | 91 | 109 |
| merging loops, % of the time | 9.0 | 17.3 | 16.6 |
| writing snapshots | 1.6 | 3.8 | 3.0 |
| digests | | 2.2 | 2.2 |
| answering pings | | 4.7 | 2.5 |
| young collections, ms | 32, 15, 15 | 85, 40, 35, 33 | 31, 16, 16 |

| change | gain by itself |
| --- | --- |
| The deadline of a call to the store was a closure that called itself, and so a cycle. | A collection found 7,220 objects of garbage, and now 0 to 27. |
| Arrays of loops change in place, and shared words need no tuple as their key. Jobs' deadlines lost their tuples too. | Those were 6,600, 4,500 and 7,300 of the 34,500 objects that a collection walked. It now walks 18,000. |
| A row of a loop is read and written in one call each. | 12.2, 11.7 and 14.1 µs a report became 9.7, 10.1 and 11.0 with warm caches, for the same results. In a replica it hardly shows. |
| A straggler is not looked for until enough loops have passed for there to be one. | None beyond the noise: 11.3, 13.7 and 14.0 µs. |
| A ping looks up no job unless some job has lost a server. | About 2% of the thread. |
| Other replicas' reports are merged four in each turn of the event loop, and not 32 or more. | **Not shown.** Switched off and on in a running site at a load of 300 to 400, the p99 was 787, 580 and 641 ms without, and 730, 498 and 605 with. |
| A call to the store gets its watching task only after 0.1 s. | Not timed. |

With all of them [the p99 was 29 to 34 ms](scale-results.md#after-telemetry-in-slices). **A replica still uses about 0.12 of a core more than in 0.2.**
The first guesses were the history and that task, and neither had 1% of the samples.

Every replica still merges every report. One replica for each job, as with relays, would save an estimated 5% of a core. It was not built, since
replicas that reach different peers would choose differently, and delay the planner's measurements. The hourly reading of usage walks all running
jobs in one turn, which took 115 ms under a profiler.
