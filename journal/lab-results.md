# What timing and placement gain in real bytes

## Making jobs share links

`bench/run lab` needs jobs that the scheduler places, on a fabric where they must share links, one
of them across several. A good planner avoids sharing wherever it can, so the fabric must leave it
no way out, but still leave it a choice.

- Jobs of three servers in racks of two share in pairs. But no job then has two neighbours. And the
  pairing was not forced: after one change to the planner's prices it broke up fresh racks instead,
  the last job got three leftovers, and timing gained nothing.
- Jobs of five servers in racks of three each leave one server idle. Jobs of two that come after them
  must each take two of those, and so share four links with two neighbours. The scheduler chooses
  which. I kept this.

These chains of three found a real fault before any byte was sent. The planner merged jobs into timed
groups two at a time, and no two of a chain gain while the third runs free. So most chains were left
untimed, and lost 30 to 40%.

They also surprised me. If the middle job is the fastest of the three, the chain falls into step by
itself. In the simulator, running free, it then loses 5 to 14%, against 23 to 44% otherwise. With
plain random draws one seed had three such chains, and a free mean of 1.08, while the next had 1.35.
So every run now has one chain of each order: middle job fastest, in between, and slowest.

The first version ran free and then timed in one lab, by the timing switch. It took 17 minutes. Now
the two runs have a lab each, side by side, and the benchmark checks that the same jobs share links.

## The tail is a cliff

A skipped turn makes a loop nearly twice as long, which is worse than any collision. So the 99th
percentile is about 1.1 while fewer than 1% of loops skip, and about 1.8 once more do. There is
nothing in between, and `p99_gain` is about 1.35 or about 0.85.

The baseline's padding was the best for the mean, at which 0.1 to 0.4% of simulated loops skip. In
the lab, anything that stalls the machine makes several jobs skip at once, and so does every new plan.
On a machine with twice as much work as cores, even at real-time priority, over 1% did.

## A stream of arriving jobs

`bench/run stream` submits a workload of the `narrow` family to 40 servers, with time made 60 times
shorter, and measures goodput over 13 minutes from the jobs' own records.

| seed | policy | goodput | simulated | occupancy | efficiency | mean wait |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | `hocket` | 92.3% | 93.3% | 94.2% | 97.9% | 152 s |
| 0 | `best-fit` | 73.8% | 72.0% | 97.8% | 75.4% | 204 s |
