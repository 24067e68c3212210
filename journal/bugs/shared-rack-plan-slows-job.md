# In a rack that pools share, a plan cost jobs 29% of their time

Two jobs that never slowed each other ran at 200 ms a loop. Both were given turns of about 280 ms, and their
gates obeyed for as long as they ran.

The planner expected an overload that did not happen, since it plans a pool for only its part of a shared
rack's links. It wrote the stretched loop into the plan, and the gate's budget rested on that number.

The gate counts the plan's loop only as far as it has seen it: in free loops, or in timed ones less their
holds. The planner's estimate is as it was, so such a plan may still be made, and `why` then says that the
job's loops run free. The cost: a job whose gate is in doubt runs free for 16 loops to find out, and one that
is held for over an eighth of its period, or is faster than the plan says, does so every 128 turns.

`tests/gate/test_budget.py::test_a_plan_that_overrates_the_loop_is_set_aside`.
