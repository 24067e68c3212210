# `--after-save` had a survivor's rank, or lacked the script's variables

**Found by** an independent test of stops. Both jobs succeeded with no model in the shared folder.

**Cause.** The variables were those of whichever process with a handler came first in the latest survey.

**Fix.** `shim/exports.py`. A step's come from its request, and a batch script reports its own from a trap on EXIT. No process but the server's first rank is read.

A script that waits for a command can tell nothing, so that command's variables are still read from `/proc`. A trap on DEBUG or CHLD, or a wrapper of `export`, would change what scripts do, and was not built.

**Still open.** A script with its own trap on EXIT, or one that is no batch script, reports nothing. If all that follows its `export` ends between two surveys, that variable is missed.

**Tests.** `test_each_server_has_what_a_script_exported_however_briefly_it_ran`, `test_it_has_the_variables_of_a_command_that_is_no_trainer` and the next.
