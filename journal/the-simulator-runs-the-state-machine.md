# The simulator runs the scheduler's state machine

**The problem.** The simulator had its own copy of a job's life: the slots, fair share's charges, the request after a stop,
and a new planner's briefing. Faults and restarts would have had to be written twice.

**What we chose.** `sim/scheduler.py` holds a real `State`, and calls the validator, the tasks' rules and the briefing.
It leaves out admission, whose bounds would refuse an imported log, and agents' statuses, which would add a third
report for each task. `Playback` keeps its own checks, since it also replays other programs' decisions.

**Results.** On three random sites the decision logs are equal, event for event, for `hocket`, `tidy` and `best-fit`, the
last also under fair share. With a new leader every six hours they differ, as the briefing is now the real one: goodput
went from 0.825, 0.549 and 0.979 to 0.843, 0.556 and 0.983, on one seed.

**A wrong first try** passed on every fact, and lost 0.15 to 0.3 point on those three sites (and nothing on a fourth).
Dropping one kind of fact at a time showed why. The `StoppableChanged` that follows a start arrived a step late, and woke
the planner. Facts that only confirm a decision are now left out.

**It is slower, which was not the aim.** Seconds of processor time, three alternating runs on a busy machine:

| site, jobs | `best-fit` before | after | `hocket` before | after |
| --- | --- | --- | --- | --- |
| 1, 1,269 | 3.2 to 3.5 | 3.3 to 4.0 | 17.1 to 21.6 | 16.0 to 24.0 |
| 2, 586 | 0.7 to 0.8 | 1.2 to 1.4 | 4.9 to 7.8 | 7.9 to 8.4 |
| 3, 1,061 | 1.8 to 2.4 | 2.5 to 3.3 | 8.0 to 11.7 | 9.3 to 13.9 |

With `best-fit` that is 0.3 to 0.9 ms a job. The profile is flat: exits take 44% of it, starts 34% and empty entries 15%.
Not measuring loops for planners that ignore them would win back about 40%, by the profile. We left that out, because a
later baseline that did use them would silently get none.

**Left as it was.** A simulated request keeps its time limit across a stop, where a real one gets an allowance for loading,
and it does not carry the learned profile. Changing either would move every recorded figure.
