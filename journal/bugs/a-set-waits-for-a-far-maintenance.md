# A set waited on an idle site for next month's maintenance

An independent test of the queue found it, in two forms. A group that kept its place had its time limit taken away, to say that its end is not sure. And parts with a limit and parts with restarts were merged into a request with neither. The calendar bars such a job from every later entry's servers.

A tentative group now keeps its limit, and only `Request.killed_s` says that its end is not sure. A merged group carries the longest stay of its parts. It costs nothing.

`tests/scheduler/queueing/test_sets_decided_whole.py`: `test_a_set_that_keeps_a_place_starts_before_a_far_maintenance`, `test_a_set_starts_before_a_far_maintenance_if_each_part_could`.
