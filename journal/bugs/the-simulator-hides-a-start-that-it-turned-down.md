# The simulator hid a start that it had turned down

It showed as a crash in a comparison of goodput, at seed 5 of `itp-early`: the planner evicted a borrower that had never run.

The simulator turns down a start on a server where jobs keep failing, and counted on the job's changed view to tell the planner. But the avoidance could lapse before the next step. The view was then the same again, and the planner kept the job's slots for hours. The real leader tells the planner of every job that it decided on, and now the simulator does too. It costs nothing, and may move a simulated figure a little on sites with faults.

`tests/sim/test_turned_down_starts.py`.
