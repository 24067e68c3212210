# Planning from traffic matrices

## The problem

The planner knew three named patterns, and one visible flow between two servers. Real jobs are meshes with
many flows a pair, and on RoCE none can be seen. An independent check on 36 varied sites found it 0.7 points
behind a tuned Slurm without stops, and `probed` routing worse than the hash. A throw-away prototype that
planned from measured matrices was ahead, and showed what mattered: the matrix, several flows a pair, memory
by recipe, and a *cut curve* by which racks can be priced before ranks are assigned.

## What was chosen

- **One matrix**, whether measured, reported, declared or guessed. We considered fitting a mesh to each
  measurement, which is smaller, but it cannot hold a layout that nobody listed. Sorting the pairs by their
  distance in rank and compressing makes any mesh small anyway. To fit 1 KiB, a noisy matrix is rounded more,
  and then its lightest pairs count as evenly spread. The planner plans from the packed form, so a new
  leader has the very same matrix.
- **Cuts as three sums** (of shares, squares and cubes). They turn any cut into so many equal flows and an even
  rest, which the old collision model could already price.
- **A guess is a set of matrices with chances**: the layouts that frameworks offer, weighted by the site's
  recipes. How far a user's last job predicts the next is counted in the log. It has to be: on the varied sites
  it was always right, and at the reference site almost never.
- **Speed as evidence.** A job's profile is now what it does where it is, which is what timing needs. Its own
  rate, and its matrix where that is unseen, are inferred from the places that it has run in.
- **Turns by rack** when there are two flows or more for each spine.
- **Pins flow by flow**, balanced unless both matrix and rate are known. `probed` now makes 98.5% at the reference
  site against 97.2% hashed; it made 93.5%.

## What was tried

Single runs move by about a point with any change, so one knob at a time told us nothing: 24 variants on 72
sites lay within 0.5 point. We then gave every run its own random setting of 15 to 30 knobs, and fitted a line
with a term for each site. That gives each effect to about 0.1 point from 1,000 runs. One knob that could have
no effect came out at -0.24, so we trusted only what repeated. The variants are in b588b36.

| change | goodput, no stops | with stops | kept |
| --- | --- | --- | --- |
| footprints (what a piece costs later jobs) three times dearer | +0.37 | +0.17 | yes |
| judging a place again once its ranks are assigned | 0, but +1.0 on the nine large workloads | | yes |
| fair cost worked out on a roomier cluster | +0.18 | +0.02 | yes |
| trusting the first guess longer against the site's recipes | +0.14 | +0.32 | yes |
| a rank order hedged over the likely matrices | +0.20 | -0.07 | no |
| no footprint for a piece that fills its rack | -0.23 | +0.13 | no |
| footprints scaled by the share of jobs that span racks | +0.09 | -0.14 | no |
| a higher guess at a held-back job's rate | +0.30 | -0.10 | no |
| no footprint by job at all, only a price for each piece | -0.3 | 0 | no |

**The cap on footprints is a real trade-off.** Listing the jobs that lost most showed large all-to-all jobs
packed into whole racks and losing a third of their time, because eight thin pieces were priced higher still.
A cap of 0.3 to 1 fragments instead of 5 gained about a point at the reference site, and lost 0.2 on the varied
sites. The cap now follows the square of the share of servers whose jobs span racks. That form was chosen to
suit both, and not measured against others. It won back little of the point.

## Wrong guesses

- We dropped the sample of recent neighbours, because no log held it, and imagine neighbours from the first
  guess instead. We expected no cost. Sites with a few huge all-to-all jobs are [much worse](results-with-meshes.md)
  than before, and this is one suspect.
- We expected a better prior to matter where flows are unseen. Most of that loss is on sites of huge jobs, which
  run too seldom to be learned.
- A profile that is measured in place is too long for a job that its own links hold back: 8 to 32% in a made-up
  case. One place only bounds the rate, so the old correction was a guess as well, but it hid this.
