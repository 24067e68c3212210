# A trainer says how many steps are left

## The problem

The planner knew when a job would end only from earlier jobs. A model of a site of a few large jobs, with no stops and no network, gained 0.6 point from knowing.

## What we chose

- The library, and not the scheduler, turns steps into a time. Only it sees every step, also of a job that takes no turns.
- It goes by the latter half of the run, so that compiling does not count for long. It speaks again only if the end has moved by 5% of the time left, and the shim passes on
  at most one figure a minute, since each is an entry in the log.
- The log keeps the whole run at the job's full size. So the figure outlasts a stop, a change of size and a change of leader.
- It replaces the samples of run times, and nothing else. A job that outlives it is expected to run half as long again.
- Lightning and the Trainer say nothing if early stopping or a timer may end the run, since their count is then only a bound.

## What it gains

`bench/run packing --workloads SITES --seeds 1 --steps-left`, on 32 sites of a few large jobs with levers and stops: **+0.09 ± 0.08**, which is not significant.
Two runs broke the guard with it and two without, though with it one did so by 2.0 times. The model's 0.6 was without stops, which mend many a wrong guess. We did not measure that case.
