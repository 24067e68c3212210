# A job is stopped again and again for the place that it has

An independent test of the planner saw this on simulated time. A job that filled its site was stopped for "placement" five times in ten
minutes, and came back on the same servers. The mover compared the loss that it measured with the model's loss in the best place, and never
asked whether that was the same place.

On the same servers only the order of ranks can change. So such a move may now win back only what the job's known paths explain, and nothing
if the job sorts its servers. Forbidding it altogether would lose the move that turns a grid's rows into columns, and the one that draws new
spines where flows are unseen.

`test_a_slow_job_is_not_stopped_for_the_place_that_it_has` in `tests/planner/test_stops.py` shows it. Its first scenes, with far slower bursts,
passed without the fix too. Of 384 scenes on a full site, 292 had a stop before, and 84 have now: grids, and jobs whose flows are unseen.
