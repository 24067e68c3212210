# A job is stopped again and again for the place that it has

An independent test of the planner saw this on simulated time. A job that filled its site was stopped for "placement" five times in ten
minutes, and came back on the same servers. The mover compared the loss that it measured with the model's loss in the best place, and never
asked whether that was the same place.

On the same servers only the order of ranks can change. So such a move may now win back only what the job's known paths explain, and nothing
if the job sorts its servers. Forbidding it altogether would lose the move that turns a grid's rows into columns, and the one that draws new
spines where flows are unseen.

Two tests in `tests/planner/test_stops.py` show it, from `test_a_job_that_sorts_its_servers_is_not_moved_onto_the_same_ones`.
