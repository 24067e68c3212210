# The stand-in broke the latest start that it gave

An independent test of the scheduler found it. After a job of 8-16 had started with 8, the next job was placed
a whole time limit after its latest start.

While they keep promises, the baselines chose servers for the smaller size but booked the full request, with
its shorter limit and its larger part of the quota. They now book the size that they start.

`tests/scheduler/queueing/test_waits_beside_room.py::test_the_stand_in_counts_on_the_limit_of_the_size_that_it_started`.
