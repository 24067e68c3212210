# A job that its own flows held back was moved only by luck

`test_a_job_that_was_placed_on_a_wrong_guess_is_moved_early` failed once in CI, with no move in 300 s.

**A wrong guess.** A job is reviewed only every ten minutes, so one noisy measurement was suspected. A trace of the reviews in three runs showed the opposite: the move depended on noise.

**The cause.** If only the order of a job's servers would change, its loss was worked out from its paths at the rate that it was seen to reach. That rate never needs more than the links give.
So the loss was zero, unless the servers' first rates differed enough to overrate one link. In the three runs they did, by 11 to 14%.

**The fix.** The paths are also judged at the job's own rate, as inferred, up to the loss that it is seen to have.

**The test.** `tests/planner/test_moves_on_full_links.py`. Without the fix it fails for a job that uses 90, 96 or 100% of its links.
