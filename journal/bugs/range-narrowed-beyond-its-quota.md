# A maintenance elsewhere kept a range under a quota off an idle site

An independent test of the scheduler found it. A job of 8-16 under a quota of 8 did not start, because one of
three servers had a maintenance in 45 hours.

The planner narrowed the range to the sizes that end before the entry, without asking whether the quota
allowed them. It now narrows within the quota that is left, and tries the next smaller sizes where those have
no room.

`tests/scheduler/queueing/test_waits_beside_room.py::test_a_range_under_a_quota_starts_beside_a_maintenance`.
