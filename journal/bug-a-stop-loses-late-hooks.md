# A stop loses a hook that a step added

**How it showed.** An independent tester of [the last fix](bug-a-stop-harmed-ordinary-scripts.md) stopped scripts that add a hook
as they train. Each stop was `saved`, and the job succeeded with other weights.

| the script | the cause | now |
| --- | --- | --- |
| adds a hook to a parameter, behind a flag | Only the hooks of modules were counted, so the flag was restored alone. | The script's own hooks on parameters count too, and the flag is refused by name. |
| adds a hook at a certain step, with no flag | The count is restored, and new hooks only make flags suspect. | **Open.** |
| sets up something else that is unseen, behind a global flag | That fix restores such flags, where they were refused. | **Open.** |

**What it cost.** A script that adds a hook to a parameter as it trains has every flag that changed refused, until it is `trusted`.

**Why two stay open.** To refuse every new hook would fail the scripts that add theirs again, behind `if self.handle is None` or
at each validation. Comparing the counts after the next attempt's first step would spare most of those, and has not been tried. A flag
for what is unseen looks just like one for printing once. Add hooks before training, or at the start of every epoch.

**The tests.** In `tests/gate/test_scripts_that_set_up_late.py`, `test_no_flag_is_restored_without_its_hook_on_a_parameter`.
`test_what_a_step_set_up_is_not_lost_in_silence` is expected to fail.
