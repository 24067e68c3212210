# A rank that turned slow by its own code was moved for ever

A test of stragglers found it. Only a lag from the attempt's start was put down to the job.

**The fix.** The recipe's record counts the servers on which one job's same rank has lagged in a row. On a fourth, the job stays.

**What it cost.** A job whose rank really meets four slow servers in a row stays on the last, unless that is much slower.

**The test.** `test_a_rank_that_turns_slow_late_on_every_server_is_left_there_in_the_end`, in `tests/scheduler/core/test_sick_servers.py`.
