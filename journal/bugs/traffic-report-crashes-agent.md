# A large number in a gate file killed the agent

A job of two servers wrote a count of 9.9e19 bytes in its own gate file. The agent ended with an `OverflowError`, and so
did each next one, for as long as the job ran.

The rate of sending was rounded to a Python integer, and MessagePack holds none above 2**64 - 1. Nothing stood between a
fault in one job's telemetry and the loop that talks to the replicas.

The rate stays a float. Besides, each measurement is made and encoded apart from the others, and is read back as a
replica would read it. One that fails is logged and left out, as is a failed look for stalls. That costs one more
encoding and decoding of each report in the agent. The protocol is unchanged.

`tests/agent/test_gate_fuzz.py`: `test_any_traffic_can_be_reported` draws the extremes of every field, and finds the
overflow without the fix. `test_a_fault_in_one_job_s_telemetry_costs_only_that_report` covers the rest.
