# A `#!/bin/bash -l` script was sourced

**How it showed.** One that can also be a library did nothing, and succeeded. A comparison with Slurm 22.05 found it.

**The cause.** It was sourced so that its `PATH` could be mended after the profile.

**The fix.** Bash runs the file, and the prelude mends the `PATH`.
Other login shells read no prelude. Their copy of the script begins with an `eval` in place of its `#!` line, and of the same length.
That mends the `PATH` and writes the line back, so the script's own commands see its true text and line numbers. It was tried with dash, zsh, ksh93 and bash as `sh`.
`sh -lc 'exec sh "$0"'` would lose the profile's functions, such as `module`.

**The test.** `test_a_login_script_is_run_and_not_sourced` and `test_a_login_script_of_sh_is_read_by_its_shell_as_a_file` in `tests/slurm/test_running_scripts.py`.
