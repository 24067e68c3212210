# Cycles, and which jobs to time together

## The problem

Two jobs that share two links already make a cycle of jobs and links. The paper discards any
placement with a cycle. On a full cluster there is often no other.

We join two jobs by one edge, however many links they share, since one relative shift serves them
all. What remains are real cycles: three jobs on one link, or a ring of racks.

## Shifts

300 random graphs of five jobs (a ring and up to three chords, with random weights and bursts of 25
to 58%), against a search of every shift on a circle of 12 steps. The overlap left is given as a
share of what random shifts would leave. The best possible is 0.206.

| | overlap left | best found in | worst excess |
| --- | --- | --- | --- |
| run free, as the paper would | 1.000 | 0% | 1.00 |
| the walk alone, dearest edges first | 0.309 | 25% | 0.71 |
| then turn one side of each cut | 0.209 | 89% | 0.15 |
| **the same from three roots** | 0.206 | 95% | 0.06 |

Overlap is piecewise linear in a turn, so only turns that put two arcs end to end need be tried. A
graph that cannot be met takes 0.2 ms with five jobs and 1.4 ms with ten. An exact solver would add
a large dependency for the last 5%, so we did not build one.

## Periods

Shifts alone keep only equal loops apart. Each group gets one beat, and each job a period of up to
four beats. Beats are tried upward from the longest loop until padding alone costs more than the
best timetable so far, which is running free at first. So most hopeless groups cost nothing to reject.

A timetable is judged by a formula for drift (`planner/drift.py`), not by simulation. We held the
formula against 15,000 simulated seconds of each case, and against the best of 48 other paddings
and slips:

| case | expected loss | simulated | best of the others |
| --- | --- | --- | --- |
| 500 and 500 ms, bursts 45% | 1.40% | 1.43% | 1.35% |
| 400 and 440 ms | 5.08% | 5.11% | 5.06% |
| 490 and 500 ms, bursts 37% | 1.29% | 1.31% | 1.30% |
| 490 and 500 ms, bursts 55% | 9.36% | 9.36% | 9.18% |
| 286, 298 and 310 ms in a chain | 4.42% | 4.44% | 4.37% |
| jitter 8% | 6.85% | 7.38% | 6.97% |
| a pair beside a mild stranger that runs free | 4.57% | 4.39% | 3.52% |

The first formula expected about twice too many skips for equal loops. When the lab asked for fewer
skips, we priced them higher on top of that error, and the loss of an equal pair went from 1.4% to
1.8%. Fitting the formula first, and then pricing a skip at two and a half periods, gave 1.43% with a
third of the skips.

## Groups

Timing a whole component fails as soon as it has one odd loop. So a component is covered by groups
of up to ten jobs. An edge between groups is left to chance, and counts as extra jitter.

- **Merging two groups at a time** was the first design. It left 22 of 30 chains of three wholly or
  partly untimed: no two gain while the third disturbs them.
- **Pairs, and runs grown by the nearest loops** (ed20213) timed all 30.

A group is not stored. It is whatever is joined by edges whose periods are in step, so a new leader
has the groups as soon as it has the plans, and has no reason to plan again.

## Only the affected part

A change marks its job. That job's group and its rivals' groups, 16 jobs at most, are solved again
from nothing. A group keeps its old timetable if that is within 0.2% of the new one, and a newcomer
is fitted into the old one if it can be. Otherwise the new one is turned so that the largest job
keeps its shift. `bench/run planner` counts the jobs that get a new plan.

| `bench/run planner` | the reference `tallow-full` | 12,000 servers | the same, 22,000 queued | `narrow` |
| --- | --- | --- | --- | --- |
| to place and time a job, p99 | 9 ms | 9 ms | 17 ms | 3 ms |
| others replanned, p99 and most | 0 and 5 | 0 and 1 | 0 and 0 | 2 and 4 |
| a full re-solve of the timing | 9 ms | 18 ms | 12 ms | 3 ms |

A full re-solve is cheap too, because placement leaves few edges. What locality saves is new plans.
