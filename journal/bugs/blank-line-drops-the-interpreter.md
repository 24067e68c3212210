# A blank line before `#!/bin/bash -e` dropped the `-e`

**How it showed.** The script went on after a failure, and succeeded. An independent test of the clients found it.

**The cause.** Only the first line names the interpreter, and a script without one gets plain bash.

**The fix.** Such a script is refused. So are two other things that were passed over: `sbcast` outside a job, and `salloc`'s own variables
that Hocket cannot honour. `sbatch` also no longer says that there is no `scontrol update`.

**The test.** `test_what_would_be_passed_over_in_silence_is_refused` in `tests/slurm/test_running_scripts.py`.
