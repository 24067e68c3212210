# Mending the planner, job by job

## The problem

The planner that [plans from matrices](planning-from-matrices.md) missed most of its targets, and five older
workloads had got worse: `theta-blind` fell from 81.2% to 75.3%, below best-fit. Twenty more rules had each moved
goodput by half a point at most. So we stopped tuning, and listed the jobs that lost most on 18 sites, each with
what the planner had believed when it placed them. That showed defects, which no setting could have mended.

| what the list showed | cause | what was done |
| --- | --- | --- |
| A ring of 128 servers lost 62% of its time, in a rank order meant for a grid. | Another user's command of the same name was trusted at 80%, over the user's own last job. On the weeks of real logs such a job never sent alike, and at the reference site nearly always. | The site counts how often that hint is right, as it did for a user's habit. |
| Jobs of 275 to 366 Gbit/s were believed to send 79 to 146. | A profile is that of a job in its place. Its own rate was inferred only from the user's runs of the same size. | Runs of any size count, and another user's too. |
| With flows unseen, one job was moved 53 times in a day, and stops took 7% of a site. | A loss that was seen was compared with one that was modelled, and the model was wrong in the same way each time. | Each stop doubles the price of the next. |
| On a site of small racks with flows unseen, jobs of 64 servers lay in 45 racks, and collisions took 8%. Best-fit was 5 points ahead. | Later jobs were imagined as tidy halves, however scattered the real ones were. Scattering looked free, and caused more of it. | Footprints are priced beside the racks' real loads. In one run that site went from 88.2% to 96.2%. |
| On 42 servers Slurm's `--switches` was ahead, because 7% stood idle. | A new job of one server outweighed a job that would have filled the hole, and so broke it up. | For 15 minutes a small job's weight does not count against a larger job that can start. Over 48 simulated streams 91.3% became 93.8%, against 92.3% for `switches`. |

## What was tried

As before, every run had its own random setting, and a line was fitted with a term for each site: nearly 8,000 runs,
most of them on separate machines. The table has the change in points, on the 36 varied sites and on our own 30. A figure is
good to about 0.15, though a switch that could have no effect twice came out at over 0.5 on our own sites. The rules are
behind switches in 79065b0.

| rule | no stops | with stops | kept |
| --- | --- | --- | --- |
| trust in other users' commands is learned | +0.20, +0.10 | 0, -0.09 | yes |
| rates are inferred across sizes and users | -0.21, +0.22 | +0.08, +0.16 | yes |
| each stop doubles the price of the next | | +0.05, +0.11 | yes |
| a fragment's price follows the real load | +0.10, -0.07 | 0, +0.12; with no flows seen +0.36, +0.54 | yes |
| a job's own footprint does too | +0.02, -0.18 | 0, +0.13; with no flows seen +0.09, +0.41 | yes, capped |
| no footprint for a piece that fills its rack | +0.11, +0.20 | +0.06, 0 | yes |
| a running job whose matrix is unsure counts with its mean load | 0, -0.08 | +0.15, -0.10; with no flows seen +0.03, +0.33 | yes |
| less of a claim for a job that would waste its servers | +0.28, +0.38 | +0.11, +0.23 | yes |
| a small job never outweighs one that can start | +0.27, 0 | +0.25, +0.03 | only for 15 minutes |
| 12 servers added to the size of a stopped job, and not 4 | | -0.12, -0.11, and fewer breaches of the guard | 8 |
| patience with no time limit, even when there is room for all | 0, +0.18; `narrow` +2.5 | 0, 0 | only for large jobs, for a quarter of their run |
| run times drawn 30% towards the site's mean | +0.16, +0.15 | -0.11, 0 | no |
| a footprint of at most the servers that a piece leaves over | -0.4 on 15 tight sites | +0.4 | no |
| a stop is charged for the stopped job's next wait | | -0.15, -0.05 | no |
| a job yields only to one that has waited longer | | -0.05, -0.11 | no |
| claims grow as the square of the wait | +0.23, +0.03 | +0.09, -0.33, and more breaches | no |
| a stopped job's claim counts three times | | -0.20, -0.22 | no |
| a bonus of 15 for filling the idle servers, and not 5 | +0.28, -0.09 | +0.16, +0.10, and far more breaches | no |

## Two real trade-offs

**Goodput against the guard.** Small jobs that wait are what fills holes, so every rule that made them wait gained
goodput and broke the guard more often, at much the same rate. With no time limit on the rule for small jobs
(551b83e) the stream at its real length made 94.3% and not 93.1%, and `narrow` 95.7% and not 94.9%. But the guard broke on 7 sites and not 5,
and our own test of it failed, so we took the limit.

**How much a job's own footprint may be.** With no cap (476f310), an all-to-all job on a half-empty reference site took
whole racks and lost 45% of its time, since thin pieces were priced as if later jobs could not avoid them.

| cap, in fragments | `tallow-full` | varied sites: no stops | with stops | with no flows seen |
| --- | --- | --- | --- | --- |
| none | 97.4 | 92.8 | 94.4 | 93.2 |
| **2** | 98.0 | 92.9 | 94.3 | 93.2 |
| 0, so only the fragment is paid | 98.2 | 92.9 | 94.1 | 93.0 |

The last is the simplest, and broke the guard on only one site without stops. But its collisions were about half as
large again in all three modes, so we kept a cap of 2. The differences in goodput are barely over the noise.

## Wrong guesses

- We expected run times to matter, since jobs that ran for 24 hours had been expected to run for 2. Short estimates are indeed too
  short, and long ones too long. Drawing them together gained about 0.1 point, and spoilt the good ones.
- We expected the mended defects to show on the varied sites as they did on the sites that we looked at. They moved the mean
  by 0.1 point, except where flows are unseen (0.8). They did more on sites that were never tuned on: 0.7 to 0.8.
- We took the breaches of the guard for held servers that were not lent. On most of the nine sites that we traced, the jobs that waited too long found
  no idle server at all. Best-fit serves them sooner because it leaves holes. On two the cause was the promise, which drains servers for an overdue job.
