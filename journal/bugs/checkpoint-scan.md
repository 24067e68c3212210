# The look at a checkpoint missed saves, and took logs for them

A save over four levels deep, or in a folder that took over 10 s to list, was shown as failed. A log under the path passed
for a save. The look also ran outside the site's `--launcher`.

The shim listed the path twice, to a fixed depth and within a fixed time, and needed both answers.

There is no limit to the depth now. If the first look takes too long the server's clock stands in for it, and the second ends
at the first newer file and may take the rest of the save limit. Output files and the usual names of logs are left out. Both
go through the launcher. A job that saved shortly before the signal and writes nothing after it cannot be told from one that
never saves. So Megatron's recipe touches its checkpoint after its last validation, which `tests/end_to_end/test_recipes.py` tests.

Tests: `test_a_file_at_any_depth_shows_a_save_but_a_log_does_not` and
`test_the_checkpoint_is_looked_at_through_the_launcher_however_slow_that_is` in `tests/agent/shim/test_wrappers.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_a_file_at_any_depth_shows_a_save_but_a_log_does_not` and `test_the_checkpoint_is_looked_at_through_the_launcher_however_slow_that_is`.
