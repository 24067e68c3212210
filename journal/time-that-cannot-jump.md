# A time that cannot jump

The planner used to count by the leader's wall clock. A job that was placed while that clock was behind seemed, once it
was put right, to have passed its limit, and the first job in the queue was promised its servers. That broke
[P14](../docs/promises.md) in 9 of 900 seeds of `bench/run simulation --limits`. The log's uptime was no help: it was made
from the same clock, with each step cut to two minutes.

## Options

| option | why not, or why |
| --- | --- |
| Agents say how long each task has run, and the log corrects its start. | The planner would act on the wrong time until the reports came. It mends only starts: a promise, or a place in the queue, that was dated by the wrong clock stays wrong. And a step brings a report from every server. |
| When the clock steps, move every date in the state by as much. | One step rewrites up to 150,000 jobs and restarts the planner, and a clock that flaps does so again and again. |
| Trust the date that most replicas agree on. | Replicas share a time source, so they go wrong together. |
| **Each entry carries an uptime from the leader's monotonic clock, and the planner sees only that.** | Chosen. It costs 9 bytes an entry, and nothing for each agent. |

Only the last was built. A new leader adds to the last entry's uptime the time since it applied that entry. It applied the
entry after it was stamped, so uptime never gains on real time, and no limit seems to end early.

**The price** is an outage that the next leader did not see. It does not count, so a latest start slips by that much, even with
right clocks. Filling the gap from the wall clock would bring the hole back just when a clock is most often wrong: after a reboot.
Letting replicas tell each other their best estimate was dropped too, since one that has counted a gap which the leader did not would
jump ahead when it next leads.

## The checker

It had judged by the log's dates, which were as wrong as the planner's. It now judges by uptime, and holds uptime to the
simulation's true time: never ahead, and not behind once the faults are over. At once that caught a rounding error, by which
uptime went back at an election.

## A second hole, with no wrong clock

On 900 new seeds, two first jobs still missed their time. In each, a job's agent had lost its connection between the placement and
the launch, for 2 and 18 s. Limits run from the launch, and the planner counted from the placement. Now, if a task's agent has
connected anew since the placement, the job counts from when the log heard that the task had started. The first version of this forgot
agents that restart, which one more seed showed.

It is not done for every slow launch. A user who could make launches slow could then push the first job back a little with each
job, without end. Nor do limits run from the placement, since an outage would then eat a job's time.

## What was seen afterwards

In 3,600 seeds with about 58,000 faults and 19,200 promises, no failure came from a clock. Five seeds still fail, where the checker is
stricter than the fine print, and it was left so.

- In four, a start that was refused counted in a promise of the same round, which was therefore later than it had to be. Holding the
  promise back for a round would cure that, but a change of leader in between would then lose it. It is now [brought forward](breaking-the-latest-start.md#a-promise-that-counted-a-refused-start) instead.
- In one, slow messages made a launch take 2.9 s, where the checker allows 2, and the first job was late by about as much.
