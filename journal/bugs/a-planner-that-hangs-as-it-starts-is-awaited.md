# A planner that hung in its imports stopped all starts for three minutes (partly mended)

**Found by** a review of the known issues.

**Cause.** A slow import looks like a hung one, so the first answer had 180 s.

**Fix.** After 10 s a second process races the first. Killing the first would have put off every start on a slow machine. A first-fit in the replica would have been a second copy of the rules for placing.

**What stays.** Nothing is placed until one process has imported. Its expected failure is `test_a_job_is_placed_even_while_the_planner_s_process_is_importing`.

**Test.** `test_a_planner_that_hangs_in_its_imports_is_overtaken` in `tests/scheduler/planning/test_loading.py`.
