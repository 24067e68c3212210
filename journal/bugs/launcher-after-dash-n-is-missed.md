# A launcher after `-n` was missed

**How it showed.** `uv run -n torchrun` and `conda run -n create torchrun` got a process for each accelerator, unlike in 0.3. Both were leads from an independent test.

**The cause.** `-n` always took a name, and `create` always ended the search.

**The fix.** uv's `-n` takes nothing, and the name of an environment ends nothing.

**Still open.** `uv run --no-editable torchrun train` reads as an option with a value, since the switch is not listed and the program has no suffix.
Under 0.3 every such value was a launcher. That was worse: it left accelerators idle in a job that succeeded.
`uv run --extra gpu -n torchrun` is missed too, since an option before `-n` has a value. See `tests/client/test_launcher_after_values.py`.

**The tests.** `test_a_launcher_is_found_behind_variables_and_switches` in `tests/client/test_scripts.py`.
There, `test_a_launcher_of_a_bare_name_is_found_after_any_switch` is expected to fail.
