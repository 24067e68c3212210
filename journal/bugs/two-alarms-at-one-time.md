# Replicas could diverge over two alarms at the same time

An independent reading of the core found it. If a job's room and its avoidance of a server ended at the same uptime, only the first alarm rang,
since its time had not changed. A replica that loaded a snapshot rang the second too. An alarm now rings until the job has none at that time.

`tests/scheduler/core/test_hardware_faults.py`: `test_a_room_and_an_avoidance_that_end_together_both_end`.
