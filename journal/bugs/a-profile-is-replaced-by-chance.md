# A steady job's profile was replaced by chance

A benchmark of failovers found about one in 5,000 replaced by a new leader, and a few with no fault.

**The cause.** A profile is learned from 96 loops, and later compared with up to 288. The test allowed only for the error of the latter. At 2% of jitter its bound was 3.5 deviations of the difference, and not 4.5.
In 5,000 made-up jobs, the same learner replaced 4 profiles in 360 loops and a new one 3, all by their compute and none before 96 loops. So asking for two fresh windows would not have helped.

**The fix.** The bound is at least 4.5 deviations of the difference. The benchmark was not run again.

**What it cost.** At 2% of jitter a loop must change by 1.06% to be learned again, where 0.83% did. At 1% nothing changes.

**The test.** `test_a_profile_s_own_error_by_chance_is_no_change_of_the_loop`, in `tests/planner/test_profiles.py`.
