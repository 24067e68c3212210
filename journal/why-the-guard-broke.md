# Why the wait guard broke

## The problem

On about one new site in five, some class of jobs waited longer than [the guard](../docs/workloads.md) allows, by up to nine
times. Some 600 runs of tuning constants had gained nothing. We drew 86 new sites, kept 36 more for judging, and read
the timelines of the worst.

## What they showed

1. **An overdue job stopped everybody, where jobs had no time limits.** The promise ranked servers one by one, so it never had
   one to spare. On a site of 125 servers, a job of 64 waited for another of 64 to end, and the other 61 stood idle for hours,
   though it would not need them. Elsewhere 216 small jobs queued behind a drain of 13 hours. Plain backfill counts whole
   jobs, and leaves the rest over. This also caused the largest losses to best-fit, of 5 and 9 points.
2. **Held servers were lent to the largest job.** That is often a long one. On sites of a few large jobs, the remainder
   is the only place where small jobs come and go.
3. **A stop's price left out the stopped job's new wait.** Stops moved waiting from a few large jobs to many small ones, and
   left a cluster of long jobs on which nothing ended.
4. **A job that shrinks passed everybody.** It had a small job's weight, and the whole bonus for filling a hole.

## A model to search with

A run of the planner takes 10 to 30 seconds, and its noise hides a quarter of a point. So we wrote a throw-away model in C++: the same claims,
loans, promise, stops and run-time estimates, but servers are only counted, and there is no network. It ran 351 sites, with stops and
without, in 6 seconds on ten cores. It broke the guard as often as the planner, and its worst sites were the planner's.

**Best-fit breaks the guard against itself on 21 of the 351**, twice by over 1.5 times, when run times move by 0.4% at most. That is one
run against the median of three, so it is the floor for the tables below.

Each cell has the lead over best-fit in points (standard error of a difference: 0.02 to 0.08), the sites that break the guard, and those
that do so by over 1.5 times. First, each change by itself:

| design | no stops | stops | kept |
| --- | --- | --- | --- |
| as it was | 1.59, 64, 20 | 2.40, 76, 21 | |
| lend by claims, not by size | 1.57, 47, 14 | 2.40, 65, 20 | yes |
| a due time from the mean age of the waiting work, and lateness priced convexly | 1.53, 65, 28 | 2.40, 87, 40 | no |
| weights by a job's work, in place of its size and run time | 1.38, 74, 19 | 2.29, 74, 21 | no |
| both kinds of weight | 0.94, 89, 11 | 2.05, 79, 11 | no |
| a bonus of 2 for filling a hole, not 5 | 1.37, 49, 14 | 2.25, 44, 17 | no |
| 8% of the servers stay open while a job is overdue | 1.63, 56, 17 | 2.41, 76, 22 | no |
| the first job's claim grows as it nears being overdue | 1.66, 64, 25 | 2.42, 80, 27 | no |
| an oracle: no promise at all | 2.07, 77, 10 | 2.58, 71, 19 | |
| an oracle: true run times | 1.81, 46, 13 | 2.38, 52, 22 | |

We expected due times to win, and they made it worse. The starved classes are not late by any common measure: they wait
two hours where best-fit has them wait ten minutes, while large jobs wait a day under both.

With loans by claims, **counting whole jobs** in the promise gave 1.74, 35, 5 without stops. It hardly mattered whether the oldest, the largest or
any jobs were counted on. With both, and a stopped job's wait at the price of four servers, stops gave 2.43, 45, 13. On top of that:

| design | stops | kept |
| --- | --- | --- |
| a stopped job's wait is also priced at its equal part of the cluster | 2.43, 45, 7 | in place of the four |
| weights fall with size, as far as running jobs can be stopped (a power of 0.3) | 2.38, 32, 10 | at 0.2 |
| a job stops others only after 1.2 times the mean wait | 2.36, 38, 10 | at 1 |
| a stopped job's claim is tripled | 2.39, 42, 10 | no |
| only the strongest claim, without its bonus, may stop others | 2.37, 40, 8 | no |
| an express lane: a long job pays for the turnover that it ends | 2.47, 54, 12 | no |
| **those that were kept, and the head's own wait counted too** | **2.41, 30, 5** | |

A search over 23 numbers at once, by random perturbations and a fit, ended at 1.73, 30, 5 and 2.41, 34, 7. That is no better, so no old constant changed.

With ranges of sizes:

| design | no stops | stops | kept |
| --- | --- | --- | --- |
| the old queue | 2.04, 75, 25 | 2.82, 81, 29 | |
| the new one | 2.10, 47, 12 | 2.85, 52, 13 | |
| and a shrunk job gets the root of the bonus | 2.15, 50, 11 | 2.81, 39, 10 | no |
| or shrinks only if that adds under half of its wait | 2.08, 44, 10 | 2.82, 46, 13 | no |
| **or has its whole size's claim, times its scale to the power of 1.5** | 2.16, 49, 9 | 2.79, 33, 7 | yes |

## In the planner

These runs have short cuts for speed: a stride of 32, fewer reports, and no state machine. Each is one seed. First 101 sites, without levers:

| mean goodput, breaches, those over 1.5 | no stops | stops |
| --- | --- | --- |
| as it was | 84.20, 22, 6 | 86.57, 23, 10 |
| whole jobs, all backfill by claims, a wait at four servers | 84.16, 17, 2 | 86.42, 16, 5 |
| and the three rules for stops | the same | 86.56, 13, 1 |

**The model misled us once.** It has no racks, so it did not see that a large job fits few holes. With all backfill by claims, 29 sites
with levers made 94.03 without stops. Putting jobs below a server last gained 0.08 ± 0.05, and filling the servers that are not held by
size brought that to 0.25 ± 0.10. The old order gained 0.30 ± 0.16, with a breach of 1.42 against 1.13. So only loans go by claims.

On five weeks of mostly one-server jobs, with stops, jobs of 2 to 4 servers waited as little as half as long as under best-fit, and the small ones
broke the guard on three. Doubling the weight of jobs within one server, as far as jobs can be stopped, left one, at 1.07, for no goodput.

**Loans by claims still cost 0.39 ± 0.21 on `narrow`** (eight seeds, no short cuts). Servers come free there every few minutes, so a job that is passed over
loses little. They now go by claims only if no server is expected to come free for 15 minutes. That restored `narrow` to 95.01, and timing's gain there
from 0.6 to 0.8. The usual sites moved by -0.09 without stops and +0.06 with, and their breaches went from 4 and 4 to 3 and 1. The model got a little worse, at 2.22, 48, 9
and 2.77, 41, 7. The held-out sites gained 0.3, and had 5 and 3 breaches before, of 1.72 and 1.38 at worst.

## Where it stands

With levers, one seed and the short cuts. Nothing was tuned on the held-out sites, many of which lack work.

| mean goodput, breaches, the worst | no stops | stops |
| --- | --- | --- |
| the 36 usual sites | 94.58, 3, 1.06 | 95.90, 1, 1.07 |
| 36 held out | 82.64, 7, 1.50 | 84.64, 2, 1.99 |

- With stops, `tallow-blind` and `tallow-mesh-flows` make 98.67 and 98.50, against the old queue's 98.51 and 98.73, as means of three seeds.
- With stops, the worst lead on the usual sites was -0.4. That is against only four of Slurm's settings with levers on 20 of them, and best-fit on the rest.

These were measured before the rule of 15 minutes:

- `rails-itp` still breaks the guard, at 1.56 and 1.51. It has no time limits, so best-fit makes its largest jobs wait 80 to 120 hours, and those of 8 servers 16.
  Hocket has both wait about 40. A power of size that grew with the share of jobs without limits was level in the model, and was not kept.
- `tapered-generated` is at 1.06 and 1.75, in the 99th percentile of jobs of 2 to 8 servers. We did not find out why.
- With no flows seen, `nvl72-theta` makes 97.0 with levers. Without them it makes 91.5, which is 4.7 behind tuned Slurm, and nearly all idleness.
- On a half-empty site where best-fit has almost no waits, a few long jobs that are refused a loan can break the guard several times over. One did, by 7.
