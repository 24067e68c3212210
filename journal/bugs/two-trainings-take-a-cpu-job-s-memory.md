# Two trainings that start together take a CPU job's memory

**How it showed.** On a server of 3 GiB a CPU job without restarts used 340 MiB. Two trainings started later and then loaded 1,490 MiB each, and the CPU job was killed.
An independent test of this round's fixes found it.

**The cause.** Each training is offered all the memory that is unused as it starts, and a limit never falls.

**Still open.** Counting the other training at its whole share was [tried](training-took-a-cpu-jobs-memory.md), and failed trainings on a half-empty machine.
Here the machine is full, so one of the three jobs must fail.

**The test.** `test_two_new_trainings_leave_a_cpu_job_its_memory` in `tests/agent/executor/test_limits.py` is expected to fail.
