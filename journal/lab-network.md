# Making real TCP share links as the model does

## The problem

The lab's figures mean something only if its links behave like the model's: bursts at a set rate,
one speed for all the flows of a job, and fair shares of a full link. `bench/run fabric` checks this
with hand-made plans and no scheduler, against burst times worked out by hand.

## No scale factor

I first meant to scale model Gbit/s down to lab Mbit/s. Then either jobs report false byte counts,
which PyTorch's hook would not do, or the planner must know the factor. Instead the lab's cluster file
states its true rates, such as 0.1 Gbit/s, and the planner uses only ratios. Links are given 0.7% extra
for headers, so that the stated rate is payload.

## The queue on a link

Each job's mean burst in ms, for jobs whose burst alone is 180 ms:

| case | model | htb, a class for each source | one tbf queue |
| --- | --- | --- | --- |
| alone | 180 | 180 | 182 |
| inside a rack | 180 | 181 | 181 |
| twice the link's rate | 360 | 359 | 362 |
| grid | 180 | 179 | 180 |
| all to all | 240 | 240 | 236 |
| two taking turns | 180 | 181, 180 | 181, 180 |
| two half over each other | 270 | 267, 270 | 264, 270 |
| two at once | 360 | 359, 359 | 359, 362 |
| three at once | 540 | 538, 539, 539 | 529, 537, 536 |
| rings of four and two | 360 | 358, 358 | 355, 356 |
| a triangle of racks | 360 | 358, 358, 358 | 362, 362, 361 |
| sprayed alone | 180 | 180 | 182 |
| two sprayed at once | 360 | 359, 359 | 348, 350 |
| unequal rates | 270 | 269, 182 | 266, 205 |
| all to all beside a ring | 420 | 362, 419 | 291, 426 |

Wherever sources want the same rate, htb is within 1% and tbf within 4%. I kept htb, also because its
shares do not depend on
the senders' TCP windows, which we do not control for real jobs.

Both miss the last two cases. The model slows every job on a link by the same share of its own rate.
A real queue gives sources equal bytes, so the job that asks for less from each server gets off more
lightly. The slowest job is still foretold well. I left this alone: bending the lab towards the model
would hide a place where the model is doubtful. The benchmarks' jobs have equal or near-equal rates.

Packets under 128 bytes skip the queues. Otherwise a ring's acknowledgements wait behind its own data
on the way back, which the model knows nothing of. At first that held for every connection, which was
a mistake. Gloo sends both ways on one connection, so its acknowledgements overtook their own data,
and TCP dropped that data: 17 timeouts of 200 ms in 20 steps. Now only sockets that ask for it skip,
and the emulated job, whose connections go one way, does.

## Spraying

Linux balances by flow, never by packet, and this kernel has no bonding. Merging the spines into one
fat link would have been exact, but no packet would be sprayed. So a `tc` filter redirects each packet
by the low bits of its IP identification field.

With two spines that worked at once. With three, 64 buckets split 22, 21 and 21. One spine's queue
grew, packets overtook each other, and TCP took that for loss. Bursts of two colliding jobs, which the
model puts at 360 ms:

| setting | bursts |
| --- | --- |
| 64 buckets, reordering limit 300, RACK off | 367 to 546 ms |
| the same, RACK on | 248 to 477 ms |
| the same, selective acknowledgements off | 364 to 375 ms |
| 256 buckets, selective acknowledgements off (kept) | mean 357 ms, deviation 2 ms |

## The emulated job

The kernel paces each flow. The process hands it the burst in steps, and stays three steps ahead of
what it has received, which couples the flows. A low-water mark on the socket wakes it once a step.
(With a blocking read of a whole step, that mark hung every rank: the kernel took part of a step, and
then never had enough for another wake-up. It now waits with `select` first.)

For the demo's 24 ranks on two cores, with bursts of 135 ms, one run each:

| step | rate | cores used | burst, median | burst, 99th percentile |
| --- | --- | --- | --- | --- |
| 4 ms | 100 Mbit/s | 0.45 | 134.8 | 140.1 |
| 4 ms | 50 Mbit/s | 0.44 | 133.7 | 136.6 |
| up to 12 ms | 100 Mbit/s | 0.47 | 135.2 | 139.1 |
| 12 ms | 50 Mbit/s | 0.28 | 133.6 | 137.6 |

The demo and the benchmarks use the last. Its bursts are about one packet short, 1.4 ms, with timing
and without.
