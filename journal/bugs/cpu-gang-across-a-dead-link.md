# A CPU job was placed on racks that could not reach each other

An independent test of the scheduler found it. With a rack's only link down, a CPU job of two servers got one
on each side.

The planner of CPU jobs knew nothing of links. It now gathers servers by island, both to start a job and to
keep servers for one. It goes by the 64 largest islands, and does not search for others as the planner of
trainings does.

`tests/scheduler/queueing/test_waits_beside_room.py::test_a_cpu_gang_is_placed_on_racks_that_reach_each_other`.
