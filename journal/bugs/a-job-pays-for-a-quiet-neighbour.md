# A job lost 8% to holds beside a neighbour that had gone quiet

An independent test of turns found it, in real bytes. The neighbour's training ended and its script went on, so the link was idle.

**The cause.** The gate excuses padding by what running free last cost, for 2,048 turns. The planner was never told that a rival no longer loops.

**Two tries in the gate.** No timed loop shows that a neighbour has gone, so a gate must stop holding to find out, and that disturbs its whole group. The mean loss of a group's jobs in the network simulator, with all of them sending:

| loops, in ms | as it is | measuring 16 free loops before 8 are at stake | going unheld until one loop takes a period |
| --- | --- | --- | --- |
| 400 and 440 | 5.3% | 7.4% | 5.6% |
| 500 and 500, bursts of 55% | 11.0% | 11.6% | 10.9% |
| 286, 298 and 310, in a chain | 4.7% | 15.4% | 11.1% |

Both keep the promise with no scheduler, the first only up to an eighth of padding. In the chain the middle job has no slack, so one collision makes it skip, and then overdraw. Neither was kept. The second is in the commit "Try a check for quiet neighbours in the gate".

**The fix.** The replica tells the planner of a job that has stopped looping, and its group is solved without it until it loops again. That costs nothing while all send, and holds for any padding.
A timed job is missed after 15 s and three loops. Its servers must then be heard for 5 s more, since a job whose agent is away loops on. A new planner is told again.

**What it cost.** A timed job that pauses for over 20 s gets two new plans, as do its neighbours.

**What is left.** Those 20 s are over ten loops' worth for a very short loop with much padding. And while the scheduler is away, or a neighbour reports loops and sends nothing, the 2,048 turns still hold: `tests/gate/test_budget_on_an_idle_link.py`.

**The test.** `tests/scheduler/telemetry/test_quiet_jobs.py`.
