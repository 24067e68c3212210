# Placing borrowers, and choosing whom to evict

**The problem.** On eight sites with quotas, a quota that is only a ceiling gave 80.2% goodput, and Slurm with a scavenger QOS gave 91.7.
Treating borrowers as jobs of a low priority cost the other jobs 6 to 9 points. A quota was also given out strictly in order, so owners waited up to 14 times
as long as under backfill. [Loans](loans.md) has the state machine's side.

## The design

Borrowers are a layer of their own, `planner/lending`. The queue, the slots and the promise never hear of them, so an owner has room and a latest start as on a site
with none. The promise only leaves the longest grace over. A first design kept the owner's start inside the planner until its borrowers had gone. A claim in the log
replaced that before it was built, since it outlives the planner.

A job that passes another within a quota is never first. If it were, it would stay ahead while it waited for room, start too late to be gone in time, and starve the job that it passed.

## Results

`bench/run teams --stride 32`, medians of three seeds. Slurm's figures are an independent simulator's.

| site | tuned Slurm | Hocket | seeds | guard use |
| --- | --- | --- | --- | --- |
| `few-teams` | 87.2 | 90.0 | 90.0, 90.9, 88.5 | 0.84 |
| `itp-early` | 89.6 | 94.0 | 94.1, 94.0, 94.0 | 0.79 |
| `itp-late` | 95.5 | 98.2 | 98.2, 98.1, 98.2 | 0.79 |
| `itp-pods` | 94.2 | 94.6 | 94.6, 94.7, 94.5 | 0.82 |
| `large-pods` | 93.1 | 93.1 | 93.1, 93.1, 93.1 | 0.86 |
| `many-teams` | 86.1 | 87.9 | 87.8, 87.9, 88.2 | 0.79 |
| `theta-pods` | 92.2 | 92.2 | 92.9, 92.1, 92.2 | 0.82 |
| `thetagpu` | 95.6 | 97.3 | 97.4, 97.3, 97.2 | 0.80 |
| mean | 91.7 | **93.4** | | |

The aim was 93.5, and **it is missed**. Tuning was done on these sites and on six random ones.

**Sites that nothing was tuned on** (`teams-1001`, 1002, 1003, 1005, 1006 and 1007, one seed) show less: 80.5 against 80.1 for the best of Slurm's twelve settings. The leads are +2.2, +0.9,
**-2.4**, +0.6, +0.6 and +0.2, and **three break the guard**, by 1.03, 1.05 and 1.22, all in mean waits. Several of these fabrics cost 5 to 35 points by themselves. On one such site that we looked into,
the guard broke as badly with no borrowers: owners ran 1% slower than under the base, and quotas' queues magnify that. On another, borrowers took owners' efficiency from 96 to 91%.

**Endless borrowers** (`--endless`, six sites of a few large jobs and six of wide segments, one seed, no levers) made 4.4 points of 5.2 that were idle, or 85%. The other jobs lost 0.21, and between
-1.1 and 1.4 on one site. Those borrowers leave in 10 s. Nearly every start waits for that, so a longer grace will cost more.

**A decision** at 100,000 servers with a third lent (`bench/run large_planner`, on a busy machine) takes 18 ms at the median and 46 at the 99th percentile for an owner, and 8 and 10 for a borrower.

Our own Slurm baseline agrees with the independent one within 0.8 point on the two sites where we ran the same setting. The limit agrees within 0.05.

## What each rule gains

One seed, with the planner woken every 5 minutes. One site moves by about 0.7 point by chance, so a mean's error is about 0.3.

These were measured as each was added, on the sites named, so they do not add up.

| rule | gain | on |
| --- | --- | --- |
| the layer, backfill in quotas, and evicting by price | 80.2 to 92.3, and sites that break the guard from 8 to 1 | all eight |
| stoppable borrowers first | +0.3 | five, twice |
| advice to save often, together with a milder form of the last | +0.4 | four |
| making way for a wider borrower | +0.4 and +0.9 | `theta-pods` and `thetagpu` |
| making way within servers | +0.2 and +0.6 | `itp-early` and `itp-late` |
| if every borrower said when it had saved | +0.3 | all eight |

Each rule was then taken out by itself, on five of the sites, where all together make 92.4:

| without | goodput | sites that break the guard | worst use |
| --- | --- | --- | --- |
| choosing whom to evict | -3.2 | 0 | 1.00 |
| advice to save often | -0.7 | 0 | 1.00 |
| stoppable borrowers first | -1.2 | 0 | 0.95 |
| making way | -0.8 | 0 | 0.92 |

## What did not work

| tried | result |
| --- | --- |
| keeping an owner within 1% of its best place, in place of 5% or any | 0.3 to 0.6 less on five sites, and owners' own links lost no less |
| weighing evictions at 0.3, 2.5 or 4 times, in place of 1 | -0.6, +0.1 and -0.3, on different sets. At 4 the guard suffered. We took 2 |
| the smallest borrower first | -0.6: only the large are left, and servers stand idle |
| short borrowers first | no gain; run times are guessed too poorly |
| saving stoppable borrowers for when few run | -0.3 |
| pricing a stoppable borrower 10 minutes dearer, to keep it for later | -0.5 |
| filling holes exactly, and starting last those that had lost much (b8b6d28e) | nothing |
| borrowers that accept 30% or 1% in place of 5% | -0.7 and -0.4 |
| guessing that an old job has saved unseen | -0.1 |
| making way for any gain, however small a part of the site | idle time fell by 0.8 and evictions cost 0.7 more. It now needs 2% of the pool |

**Wrong guesses.** Jobs whose save outlasts their grace lost a third to three quarters of all evicted work, since a save that was cut short was learned as one that fitted. Pricing them rightly
gained nothing, for the loss only moved to other borrowers. They are now advised to save often instead. Owners were also meant to be blind to borrowers, but still priced their traffic, and so
waited for a better place beside the very job that they would evict.

## What is left

Of 6.6 points, about 1.6 are idle, 1.6 evicted work, 1.4 broken servers, 0.8 the time to leave and to load, 0.7 jobs' own links and 0.3 periodic saves. Hocket does not see the saves of
borrowers that cannot be stopped unless they say so, and the simulator withholds those too. The idle time is mostly on sites whose jobs are nearly all 16 servers wide.
