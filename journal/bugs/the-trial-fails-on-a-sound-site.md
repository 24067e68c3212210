# `hocket trial` exits with 1 on a sound site over gloo (partly mended)

Three runs of a guest's trial found it, on a busy machine: watching cost 1.3%, against a limit of 1%. A fourth, on a lab with over three runnable processes to a core, gave 1.0%.

**The cause.** The tap for gloo costs about a quarter of a millisecond of processor time for each collective, with cold caches. The trial's step of 155 ms has five, which is about 0.8%. So little noise decides.

**What was tried.** Timing each part found no hot spot: 75 µs to describe the call, 27 to hand it over, 94 in the waiting thread, and the rest in PyTorch's dispatch. A longer step would pass, and make the tap no cheaper, so that was not done.

**The fix.** If every plain run was disturbed, by more than the excess, the report says that nothing was shown and the command exits with 3. The tap stays off. No idle machine was at hand, so it is not known whether the trial passes on one.

**The test.** `test_a_cost_within_a_busy_machine_s_noise_fails_the_tap_but_is_no_problem_of_the_site`, in `tests/gate/test_trial.py`.
