# A trap's function tidied the save away

**Found by** an independent test of stops. A script finished, its trap on EXIT removed the scratch folder, and `--after-save` found nothing.

**Cause.** Submission refuses only a trap whose own text begins with that `rm`.

**Fix.** Under `--after-save` each bash has a function `rm`. Within a trap it leaves out a removal of a path that the command names, of a folder above one, or of all within one, and says so. Putting the removal off until after the copy was weighed: a trap that clears the destination would then delete the result. Running the command before the trap would need the job's outcome before its script has one.

**Cost.** The folder stays, as at any other end, unless the command removes it. `/bin/rm`, `find -delete` and a subshell are not caught.

**Tests.** `test_a_trap_in_a_function_does_not_tidy_the_save_away`; the rest is `test_nor_does_one_that_removes_it_in_another_way`, which is expected to fail.
