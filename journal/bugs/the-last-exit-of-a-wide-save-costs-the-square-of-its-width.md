# The last exit of a wide save cost the square of its width

**Found by** reading the profile of a wide job's end. With a time limit, that one entry took 1.04 s at 4,096 servers. By proportion it would have stopped every replica for 17 s at 16,384.

**Cause.** Each task that has saved is asked whether it was past the limit. That read every row, for the attempt's last start. The test of wide jobs had no time limit.

**Fix.** The last start is kept for the latest few versions of a wide attempt's rows. The entry takes 0.04 s. The planner's views and the calendar ask the same question, and gain too.

**Test.** `test_the_last_exit_of_a_save_with_a_time_limit_costs_no_more_for_each_task`.
