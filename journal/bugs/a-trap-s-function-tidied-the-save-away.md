# A trap's function tidies the save away

**Found by** an independent test of stops. A script finished, its trap on EXIT removed the scratch folder, and `--after-save` found nothing.

**Cause.** A script that ends by itself runs its trap first. Submission refuses only a trap whose own text begins with that `rm`, and warns of any other trap on EXIT.

**Tried, and undone.** Commit 0101c6df gave each bash a function `rm`, which within a trap left out the removal of a path that the command names. An independent test of that fix showed three scripts that 0.5 runs rightly, and that then succeeded with a wrong result:

- `rm -rf out/final; mv out/latest out/final` nested the new model in the old, and the old one was published.
- `rm -f shared/lock` was left out, since the lock was all that the destination held. The next job refused to start.
- `rm -rf cache shared/lock` was dropped whole, since the command also tidied the cache.

Nothing shows whether a removal is tidying or a part of the work. The old bug at least fails the job, with a warning at submission.

**Weighed.** If the removal is put off until after the copy, a trap that clears the destination deletes the result. Running the command before the trap needs the job's outcome before its script has one.

**Tests.** `test_a_trap_removes_what_it_means_to_though_the_command_names_that`. The bug is still open: `test_a_trap_in_a_function_does_not_tidy_the_save_away` is expected to fail.
