# Tuned Slurm, and sites that differ

Hocket led `switches` at four hours on our own presets, and then fell behind a better tuned Slurm on sites
with real parallel layouts. Both the baseline and the workloads had been too kind. So the baseline is now the
best of seven settings for each site, with hindsight, and the sites are drawn at random.

## The baselines, against a separate implementation

An independent simulator gave one run of each baseline on 36 sites and on the reference site. Ours is the median
of 3 seeds. Mean goodput in percent, ours and then theirs:

| sites | `best-fit` | tuned Slurm | with stops | `ideal` | the limit |
| --- | --- | --- | --- | --- | --- |
| 16 generated | 83.8, 83.3 | 89.2, 89.4 | 90.1, 90.2 | 95.7, 95.8 | 97.4, 97.4 |
| 12 weeks of Theta | 86.4, 86.3 | 86.8, 87.2 | 87.4, 87.6 | 93.3, 93.2 | 98.6, 98.6 |
| 8 weeks of ITP | **93.0, 87.9** | 93.3, 90.6 | 94.0, 91.1 | 96.9, 95.2 | 99.3, 99.3 |
| all 36 | 86.7, 85.4 | 89.3, 88.9 | 90.1, 89.5 | 95.2, 94.8 | 98.2, 98.2 |
| `tallow-blind` | 81.0, 81.6 | 94.7, 94.5 | 94.9, 94.9 | 99.6, 99.6 | 100, 100 |
| the same with meshes | 87.3, 88.9 | 97.6, 97.4 | 97.7, 98.2 | 99.6, 99.6 | 100, 100 |
| and 8 flows a pair | 81.7, 82.0 | 94.8, 94.9 | 95.8, 96.3 | 99.6, 99.6 | 100, 100 |

The limit agrees on every site. Outside ITP the means agree within half a point, but single sites do not: our
tuned Slurm is from 6.4 points weaker to 3.0 stronger. On the site where it is weakest, the settings that do
best break the guard in our runs, and so do not count. A lead on one site is uncertain by that much.

**On ITP our `best-fit` is stronger on all 8 sites,** by 1.3 to 10.5 points. We tried other readings on three of
them, one run each:

| reading | first | second | third |
| --- | --- | --- | --- |
| theirs | 88.7 | 82.8 | 92.4 |
| as built | 94.0 | 94.5 | 97.7 |
| a small job opens the lowest idle server, not one in the tightest rack (our first guess) | 94.0 | 92.8 | 97.3 |
| so does a job of one whole server | 93.8 | 93.5 | 98.1 |
| the reservation counts only wholly idle servers as free | 88.7 | 95.1 | 97.2 |
| it stops counting at the first job whose end makes room | 92.5 | 85.4 | 94.9 |

Only the last moves all three towards theirs, and none matches. These sites have no time limits and mostly
part-server jobs, so what the reservation leaves over decides how many small jobs pass a large one. Ours lets many
pass: on the second site no job of more than 4 servers ever started, and so little crossed the network. We kept
the [reading that we had](baselines-and-the-limit.md), since it is the stronger. It makes the loss to be won back
smaller (11.5 points against 12.8), and so the same goodput wins back a smaller share of it.

## What `tidy` means by the front

It may stop jobs after the first has been "at the front" for half an hour. Counted from when that job became the
very first, tuned Slurm with stops made 90.0 on the 36 sites. Counted from when it came among the first 200, as its
patience is, it made 90.1 (one seed each). We kept the second, which needs no more state. `tidy` starts nothing
while jobs are saving, which saves it from having to hold their servers.

## The sites

- **A layout belongs to a recipe, and is fitted to each job's size,** heaviest dimension first. So a planner that
  remembers a recipe must cope with its jobs' sizes differing, as it must on a real site.
- **Every third site has room to spare, by its number and not by chance.** Left to chance, over half of the first
  suite had.
- **A log's recorded waits are dropped.** With them, Theta's own backlog arrived at time 0 and counted as load: one
  site that was meant to be full was offered 32% in its window. A week is now drawn again until the load in its
  window is within 5% of what the site drew.
- **ITP's logs are only 20 and 28 days long,** so its sites were nearly the same week. Each now keeps a sample of
  its tenants.
- **Spines are capped, so that no link is below an eighth of a server's speed.** Drawn apart from the racks, 50
  spines over racks of 4 gave links of 4 Gbit/s and a `best-fit` of 22%. A few such sites would have decided any
  mean.

The suites are still harder on the network than the 36 sites above: tuned Slurm makes about 77% on each, and
`best-fit` only 40 to 60% on about six sites of the 36. Compare figures only within one suite.

## What a flow costs to simulate

A job's flows are arrays with a column for each flow of a pair, and a mesh's pairs are cached. Starting an
all-to-all job of 500 servers with 8 flows a pair takes 32 ms (200 the first time), and reporting its flows 27 ms.
A ring of 16 takes 0.3 ms for both.
