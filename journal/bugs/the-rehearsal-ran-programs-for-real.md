# The rehearsal ran programs for real

**Found by** an independent test of `--after-save`, with `PATH=$PWD/tools:$PATH; upload`. The upload ran in both rehearsals, and put half a save over the whole one, while the status said that the command was not run.

**Cause.** Bash makes `PATH` read-only only if it starts restricted, and not at a later `set -r`.

**Fix.** The rehearsal makes `PATH` and the table of hashed commands read-only itself. The builtins that could undo that were already off.

**Cost.** Nothing is known of the paths of a command that sets `PATH`, so there a handler's error always counts as a failed save.

**Tests.** Five cases of `test_of_anything_else_nothing_is_known_and_no_part_is_run`.
