# One dead server kept the other servers of its CPU job idle

An independent test of the scheduler found it. A CPU job of three servers was cancelled after one had died.
Nothing started on the other two until that was fenced.

Only trainings are partly released, so the planner held a CPU job's cores until its last task was gone. It is
now told of each task that ends, with `CpuTaskGone`. The validator already counted only live tasks, so the
state does not change.

`tests/scheduler/queueing/test_waits_beside_room.py::test_a_silent_server_keeps_only_its_own_part_of_a_cpu_job`.
