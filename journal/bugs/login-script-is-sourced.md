# A `#!/bin/bash -l` script was sourced

**How it showed.** One that can also be a library did nothing, and succeeded. A comparison with Slurm 22.05 found it.

**The cause.** It was sourced so that its `PATH` could be mended after the profile.

**The fix.** Bash runs the file, and the prelude mends the `PATH`. Other login shells read no prelude, so they still source their script.

**The test.** `test_a_login_script_is_run_and_not_sourced` in `tests/slurm/test_running_scripts.py`.
