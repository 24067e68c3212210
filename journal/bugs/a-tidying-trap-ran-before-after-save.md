# A tidying trap deleted the model before `--after-save`

**Found by** an independent test of stops. The manual said that the command runs in place of traps, but a script that ends by itself runs its own.

**Fix.** `hocket submit` and `sbatch` refuse a trap on EXIT that begins by removing a path which the command names. They warn of any other.

Copying before the trap was considered, and not built. A trap may await the trainer or change the exit code, so the job has not yet finished then. And an inner script's trap runs long before the job ends.

**Still open.** A removal in a function, or in another file, is not refused. `test_a_trap_in_a_function_does_not_tidy_the_save_away` is expected to fail.

**Test.** `test_a_trap_that_would_remove_the_save_before_its_copy_is_refused`.
