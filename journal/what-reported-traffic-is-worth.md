# What reported traffic is worth

## The problem

On RoCE, hosts see no flows. The tap tells who sends to whom, but never by which spine. The simulator could only see all or nothing,
so it could not say what a site gains by turning the tap on.

## The choice

`traffic_reported` belongs to the workload, and not to the cluster. The planner never reads it: it takes whatever matrix arrives, as it does on a real site.
So the replicated state has no new field. A live site's file that has the key is refused, since it would do nothing there.

The matrix arrives with a job's first report, after 32 simulated loops. A real tap needs about a dozen, so this errs against the tap.

## Measured

`bench/run reported --stride 32` at 4238057e, on the 36 sites that the planner was tuned on. No flow is steered, and a job may get four times the flows.

| seed | flows unseen | traffic reported | flows seen | share of seeing | worst site's gain |
| --- | --- | --- | --- | --- | --- |
| 0 | 94.01 | 95.06 | 95.19 | 0.88 | -0.28 |
| 1 | 93.99 | 95.08 | 95.17 | 0.92 | -0.25 |
| 2 | 94.23 | 95.15 | 95.18 | 0.97 | -0.21 |
| mean | 94.08 | 95.10 | 95.18 | 0.92 | |

Reports gain 1.0 point, with a standard error over sites of 0.3. Spines add 0.1. On the preset `tiny`, one seed lost 1.3 points by either kind of knowledge, so a single small site shows nothing.

Tuned Slurm was added to the benchmark afterwards. With it, one seed of the 36 sites did not end within 8 minutes on 32 cores, so there is no such figure yet.
