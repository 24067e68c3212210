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
percentile is about 1.1 while well under 1% of loops skip, and about 1.8 once over 1% do.

The baseline's padding was the best for the mean, at which 0.1 to 0.4% of simulated loops skip. In
the lab, anything that stalls the machine makes several jobs skip at once, and so does every new plan.
On a machine with twice as much work as cores, `p99_gain` was 0.87 and 1.09 in two runs, though the
mean gained 1.22. A third run shared its cores with real PyTorch jobs for half its time. It gained
1.09 in the mean and 0.69 at the 99th percentile. In a demo on two crowded cores, timing gained nothing.

A little more padding is cheap. Simulated, on 8 seeds:

| a skip is priced at | loops that skip | mean loop, median seed |
| --- | --- | --- |
| its true cost | 0.10 to 0.36% | 1.042 |
| twice that | 0.06 to 0.17% | 1.043 |
| four times | 0.01 to 0.05% | 1.044 |

So the planner now prices skips above their cost, and makes more room for a job that skips often.

## Results

Commit 7dc2897, on six cores of an otherwise idle machine for each seed, with 500 loops of the slowest
job. Loop times are over their ideal. Every hold counts, the first move to a turn included.

| seed | `mean_gain` | `p99_gain` | `sim_error` | timed: mean, p99 | free | `best-fit` | timed: first and last 100 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 1.215 | 1.375 | 0.65% | 1.043, 1.092 | 1.267, 1.501 | 1.264, 1.500 | 1.047, 1.042 |
| 1 | 1.197 | 1.372 | 0.21% | 1.042, 1.089 | 1.247, 1.493 | 1.231, 1.493 | 1.046, 1.042 |
| 2 | 1.215 | 1.341 | 0.58% | 1.041, 1.109 | 1.264, 1.486 | 1.241, 1.486 | 1.048, 1.039 |
| 3 | 1.176 | 1.346 | 0.11% | 1.053, 1.103 | 1.239, 1.484 | 1.277, 1.494 | 1.058, 1.053 |

The targets are 1.08, 1.26 and 5%. `sim_error` is the worse of the timed and the free run. The timed
run of seed 0, repeated on just two cores, gave the same 1.043 and 1.092. Both the planner and the
machine differ from the baseline's runs, so I cannot say how much of the better tail is due to each.

Nearly all that timed jobs still lose is padding: a chain runs at the pace of its slowest job. The
chains that fall into step by themselves gain only about 5% from timing.

## A stream of arriving jobs

`bench/run stream` submits a workload of the `narrow` family to 40 servers, with time made 60 times
shorter, and measures goodput over 13 minutes from the jobs' own records.

| seed | policy | goodput | simulated | occupancy | efficiency | mean wait |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | `hocket` | 92.3% | 93.3% | 94.2% | 97.9% | 152 s |
| 0 | `best-fit` | 73.8% | 72.0% | 97.8% | 75.4% | 204 s |
| 1 | `hocket` | 94.9% | 96.7% | 97.9% | 97.0% | 282 s |
| 1 | `best-fit` | 77.3% | 77.3% | 98.9% | 78.2% | 318 s |
| 2 | `hocket` | 94.4% | 96.2% | 95.8% | 98.6% | 134 s |
| 2 | `best-fit` | 80.6% | 77.1% | 97.8% | 82.4% | 199 s |

Seed 0 ran with the planner of d10e760, and the others at 0ecd521, each once, on four cores of a busy
machine at real-time priority. No job failed. `hocket` got 1.25, 1.23 and 1.17 times the goodput.

The simulator overstates the gap, by 2 to 5 points. It starts jobs in no time, while a real one spends
part of a second starting and stopping, in a life of about a minute. That probably explains
`hocket`'s shortfall. I did not find why `best-fit` did better than simulated in two seeds of three.

This gain comes from placement, and not from timing. On so small a cluster the planner can nearly
always keep jobs off each other's links. In the simulator, `hocket-untimed` gets 97.4% on seed 1 and
96.3% on seed 2, which is no less than `hocket`.
