# Importing logs, and presets that are told nothing

The first version won on its own generators and lost on real logs. A site should be able to find that
out for itself, so `hocket import` reads its history. No log records traffic, and most of the design
is about what to assume.

## Decisions

- **One traffic profile for each recipe, not for each job.** Drawing for each job would leave nothing
  to learn, and drawing for each user would make it too easy. We use the owner and the job's name, or
  with no name its size and time limit. Then 5% of recipes are swapped, so that a planner that trusts
  its memory blindly pays for it.
- **The cluster is sized by the load** unless the site gives its own. A log holds only what its
  cluster got done, so on that cluster the queue is often empty and goodput tells little.
- **A period starts with the jobs that were running or queued**, with what was left of them. A cluster
  that starts empty is in one piece, and ITP has jobs of ten days. As a check, importing the week that
  the reference `itp-week` was made from gave the same 8,652 jobs and the same 19 racks.
- **The default period is the log's last.** A log's beginning is thin: `sacct` lists old jobs that still
  ran, and the first fortnight of Argonne's ThetaGPU log has two jobs in it.
- **The largest job always fits.** At first a small load gave a small cluster, and the jobs that matter
  most to placement were dropped as too large.

## A real Slurm

We ran Slurm 22.05.8 with slurmdbd and MariaDB on eight emulated nodes with pretend GPUs, and kept its
output as `tests/sim/samples/sacct.txt`. It has arrays, a heterogeneous job, steps, and jobs that
failed, still ran and still waited. A typed GPU is listed twice (`gres/gpu:a100=8,gres/gpu=8`), so the
entries must not be added up. `--parsable2` does not escape a `|` in a job's name. That is why our command
puts `JobName` last. With `--format ALL` such a row shifted its columns, which is now refused in words.
No production site's accounts have been tried.

## A preset as hard as the reference

With the old mix, 15% all-to-all, the generated site was easier than the reference `tallow-blind`,
whose most popular recipe happens to be all-to-all (29% of its larger jobs). The preset now has 30%.
Goodput in percent, as the median and range of 5 seeds:

| | `best-fit` | `switches` | the first planner, taking every job for a ring |
| --- | --- | --- | --- |
| the reference file | 81.7 (80.6 to 82.5) | 92.5 (91.4 to 93.2) | 95.5 (94.5 to 95.8; 3 seeds) |
| the preset at 15% | 84.3 (81.2 to 84.9) | 92.5 (89.4 to 95.0) | 95.6 (94.4 to 97.0) |
| the preset at 30% | 82.4 (79.8 to 85.1) | 91.2 (90.1 to 92.4) | 96.0 (93.9 to 97.0) |

A preset's seed also draws new jobs, which is why its ranges are wider.

## Bursts that overlap the backward pass

Three models were possible. A longer burst at a lower rate can never catch up after a collision, though
a real job does. A burst at full rate from the start of the span sends gradients that do not exist yet.
So we model what DDP does: buckets that become ready through the span, each sent at the full rate. It
needed one more phase in the loop, and a job without `overlap` is a single bucket and runs as before. It is
checked against cases worked out by hand, and not against real accelerators.

## Odd rows

An independent check put one stray quote into a CSV of 3,000 rows, and 2,000 vanished without a word:
the reader took the rest of the file for one cell. One odd row ended an sacct import altogether.

Refusing such a file is safe, but a real month of `sacct` output often has an odd row. Reading each line
alone would lose the cells that rightly hold a line break. So a quoted cell may run over several lines,
but never over one that is a job by itself, and a row that cannot be read is counted and named. A log with
as many of those as jobs is refused, since then its format was misjudged. On four public logs of 22,606 to
25,935 rows, none was unreadable, and the rows read matched the files' own counts.

## A cluster that is not full

With work for 44% of a cluster, every policy had a goodput of 44.1%, so `hocket compare` called them equal
and chose its "best baseline" by chance. Yet Hocket held 36,222 accelerator-hours against 35,726 for
`switches`. Comparing occupancy alone would favour a policy that gets less done. So below a limit of 90%
the rival is the baseline with the best efficiency, and both are charged for the work that it did.
