# A refused `--landlord` stayed in force, and a job ran twice at once

**How it showed.** A machine joined with a command that says `ended` of every name. It was refused, but a suspended allocation was later fenced on that command's word. An independent test of guests without Slurm found it.

**The cause.** The command was stored first, and checked later in another thread.

**The fix.** It is tried first, on its own allocation and on each that has not ended, beside the old command. A relative path is stored whole.

**The cost.** A new command that gives no answer is now refused. To overrule the old one, edit `guest/landlord`.

**The test.** `test_a_refused_landlord_is_not_kept` in `tests/guest/test_joining.py`.
