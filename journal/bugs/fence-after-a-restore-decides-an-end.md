# After a restore, a fence decided how jobs had ended

**How it showed.** A job that ran in the backup failed at its server's fence, though it had succeeded there. An array's elements and a set's part that had succeeded on a fenced server stayed cancelled and uncharged when it returned. An independent test of restores found the last two.

**The cause.** Three rules took "every server has reported or been fenced" for "nobody knows more".

**The options.** A finished job could have been corrected. But its record is in a chain of hashes, and its dependents have acted on it. So the end waits instead.

**The fix.** While a fenced server has yet to tell, these stay held: a failure that its tasks may turn into a success, and an element or a part that no server has told of. They end when it returns or is removed. A job that ran in the backup cannot be released meanwhile, since it never allowed a second run.

A first form also held a forgotten job that had failed and may not run again. Two older tests refused that, since no server could change its end.

**Its cost.** With a server that is dead for good, those jobs and their dependents wait until it is removed, or they are cancelled. A part whose set still runs fails at the fence as before, since the others need to know.

**The test.** In `tests/scheduler/core`: `test_late_tickets.py`, `test_arrays_on_fenced_servers.py` and `test_sets_across_a_restore.py`.
