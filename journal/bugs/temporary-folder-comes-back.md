# What a step set for one attempt came back in the next (partly open)

**How it showed.** An independent tester of the callbacks found it. A step made a temporary folder once and kept its name. After a stop
the name was restored without the folder, and each later attempt crashed on a missing file.

**The cause.** A stop saves all text that training has changed.

**The fix.** It notes which of those texts name something that `tempfile` has made: it is under the temporary folder, and private. If that is
gone, the next attempt refuses by the attribute's name, and with that name `trusted` it makes its own. To drop the text unasked
would be a guess, since a script may have kept its best weights there. To make the folder again would fool one that fills it if it is missing.

**What it cost.** A script that keeps such a name and never uses it again is refused too, until it is `trusted`.

**What stays, and why no rule mends it.** Any other number or text comes back. `self.x = self.x or f()` is the same code, and leaves the same
kind of number, whether `f` gives the process's id, which must be forgotten, or the first batch's loss, which must be kept. A start time
is needed either way: kept for a budget of the whole run, and forgotten for a rate. Only the script's author knows, and says so with `trusted`.

**The tests.** In `tests/gate/test_scripts_that_set_up_late.py`, `test_a_temporary_folder_that_is_gone_is_refused`, and
`test_a_number_that_belongs_to_one_attempt_does_not_come_back`, which is expected to fail.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_scripts_that_set_up_late.py`.
