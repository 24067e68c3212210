# A fault in telemetry ends a replica

A review of the design found that a replica called its loops, flows, uses, links and trends unguarded, in the task group of its leadership.
Replicas share that input, so one exception could have ended them all. No trigger is known. With a planted one, each of the five ended every
replica.

The agent's `contained` now serves both, around every call into telemetry. It logs a lasting fault only at its 1st, 2nd, 4th time and so on,
since a replica makes some of these calls for every entry. The review also advised resetting a part that has failed. That was left out: the
parts refer to each other and to the planner's facts, and a reset would forget sound jobs' measurements at each failure.

`tests/scheduler/test_faults_in_telemetry.py` makes every public method of each part raise, and runs a job.
