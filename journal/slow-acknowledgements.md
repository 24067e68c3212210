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
