# Baselines and the limit, held against another implementation

Every gain is measured from a baseline, so a weak one flatters us. The design came with one run of
`best-fit`, `switches` and the limit from a separate simulator, on three workloads. Two of them are
real logs: a week of Microsoft's ITP and twelve days of Argonne's Theta.

## Our best-fit was too weak

Goodput in percent. Ours is the median and range of 5 seeds.

| | `tallow-blind` | `itp-week` | `theta-blind` |
| --- | --- | --- | --- |
| `best-fit`, theirs | 81.7 | 96.1 | 74.5 |
| ours, at bc6cd26 | 80.3 (79.7 to 80.7) | 94.9 (94.8 to 95.2) | 75.5 (74.4 to 79.8) |
| ours, since 97ba588 | 81.7 (80.6 to 82.5) | 96.1 (95.8 to 96.2) | 75.8 (75.2 to 79.8) |
| `switches`, theirs | 91.4 | 95.2 | 73.6 |
| ours | 92.5 (91.4 to 93.2) | 96.1 (95.8 to 96.3) | 75.6 (72.7 to 76.7) |
| the limit, theirs and ours | 100 | 98.2 | 92.0 |

On `itp-week` all five seeds were about a point short, so it was not chance. We tried other readings
of the rule, with two seeds each at stride 32:

| reading | `itp-week` |
| --- | --- |
| as built: count running jobs until the first in the queue fits | 95.1, 95.2 |
| **count all that is freed by that moment** | 96.1, 96.0 |
| an absent time limit is 30 days from now, not from the job's start | 96.1, 96.0 |
| count only wholly idle servers as free | 93.1, 93.7 |
| a backfilled job does not use up what is left over | 94.9, 94.6 |
| decide only at arrivals and departures | 94.9, 94.9 |

The cause is ties. Jobs that start together without a time limit all "end" at the same moment, and we
stopped counting at the first of them that made room. What the reservation leaves over was then
nearly nothing, and so little could be backfilled. The second reading is what the definition says.
We had [tried it before](simulator-short-cut.md) on generated jobs, where it made no difference.
It also cut best-fit's mean wait on `itp-week` from 334 to 220 minutes, so **the guard is now
stricter**, and older figures for best-fit in this journal may be up to a point low.

Our `switches` is 1 to 2 points stronger than theirs on all three. We did not find out why. A
stronger baseline only understates our gain, so we kept it.

## The limit is not quite a bound

It is a fluid model and takes under a second. But goodput is measured in a window, and a policy that
falls behind during the warm-up brings more work into it. On one imported fortnight with a limit of
84.6%, best-fit made 86.0%. So loss won back means little where the limit is far below 100%, and
`hocket compare` says when a cluster lacks work.

## A second scorer

A throw-away scorer that shares no code with the simulator checked the logs' rules, and estimated
goodput another way: at 96 moments it froze the running jobs and played their bursts with no stride.
Its waits, occupancy and stops agreed with ours to every digit that it printed.

| run | ours | its goodput |
| --- | --- | --- |
| `tallow-blind`, `switches` | 91.43 | 91.43 ± 0.03 |
| `itp-week`, best-fit with 4,398 random stops | 96.18 | 96.19 |
| `theta-blind`, the same with 52 | 80.17 | 79.80 ± 0.43 |
| `tallow-pinned`, `hocket` at eaad5fd | 98.16 | 98.15 ± 0.02 |
| `narrow`, the same | 97.03 | 97.15 ± 0.04 |

It ignores the gate's budget, which may be the tenth of a point on `narrow`. Both have one author, so
it finds slips and not misreadings. Both refused logs into which we planted an early stop, a changed
probed spine and a server held twice.

## Speed

Up to half of a baseline's run went on asking of each of 200 queued jobs whether it fitted.
Once one size does not fit, no larger one is asked about now; goodputs and waits did not change.
A job's flows are arrays, since an all-to-all job of 500 servers has 250,000. CRC-32 is linear, so two
tables as long as the list of servers give every pair's hash.

We left the loop over bursts alone. On ITP it spends 5 s on jobs that never leave their server, and
skipping them needs a second agenda. But under `hocket` the planner takes three quarters of a run.
