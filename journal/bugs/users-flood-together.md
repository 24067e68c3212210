# Four users who flooded together filled a replica's thread

The documents' own measurements showed it, and a test on a simulated clock gave eight such users the whole
thread.

Each caller had a quarter of the thread, however many there were.

While all callers together use over 60% of the thread, its time is charged at a rising rate, until they no
longer do. That lowers what three or more busy users get through one replica. Strangers' probes have
[a share of their own](strangers-fail-a-probe.md).

`tests/scheduler/api/test_floods.py::test_all_who_flood_together_leave_the_log_its_part_of_the_thread`.
