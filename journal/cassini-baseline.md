# The paper as a baseline

Hocket starts from CASSINI, so the paper's own method has to be in the comparison. It was written
for 24 servers, and is silent on things that come up at 3,000. Wherever we had to choose, we took
the reading that we thought kinder to it.

- **Links.** Two jobs in one rack share its uplink and its downlink, which is already a cycle, and
  the paper discards cycles. So links with the same jobs count as one. Links that cannot be
  overloaded do not count at all.
- **No candidate without a cycle.** The best score is taken, and that component runs free.
- **Candidates.** The paper gets ten from its host scheduler. Ours are best-fit's choice and up to
  nine more on as few racks, so it is never offered a worse spread than best-fit's.
- **Realigning at 5%** is a grid with the job's own loop as its period, and a slip of 5%.
- **Rotations** are found one job at a time, not by a solver. For two jobs that is the same.

The rest is as published: the common circle, 5 degree steps, the mean link score and the walk.

Median goodput and range over 5 seeds, on the original workloads:

| | `cassini` | `best-fit` |
| --- | --- | --- |
| `tallow-full` | 82.0% (81.8 to 82.4) | 80.7% (80.3 to 83.0) |
| `narrow` | 71.5% (70.7 to 72.6) | 70.7% (68.8 to 72.2) |
| `tallow-day`, efficiency | 92.9% | 94.0% |

On a full cluster it is best-fit, within the noise. Collisions still cost 15 and 26 points. With
room to spare it is worse: its holds cost 1.3 points and it saves 0.3 in collisions. Unequal loops
cannot be kept apart by a shift, so they collide, fall 5% behind, and pay again with a skip. This is
why Hocket pads periods, and times a job only when that beats running free.
