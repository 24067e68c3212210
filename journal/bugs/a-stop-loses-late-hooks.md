# A stop loses a hook that a step added

**How it showed.** An independent tester of [the last fix](a-stop-harmed-ordinary-scripts.md) stopped scripts that add a hook
as they train. Each stop was `saved`, and the job succeeded with other weights.

| the script | the cause | now |
| --- | --- | --- |
| adds a hook to a parameter, behind a flag | Only the hooks of modules were counted, so the flag was restored alone. | The script's own hooks on parameters count too, and are refused by name. |
| adds a hook at a certain step, with no flag | The count is restored, and new hooks only make flags suspect. | [Refused by name](hook-lost-at-a-stop.md). |
| sets up something else that is unseen, behind a global flag | That fix restores such flags, where they were refused. | [Partly open](state-inside-a-library.md). |

**The test.** `test_no_flag_is_restored_without_its_hook_on_a_parameter` in `tests/gate/test_scripts_that_set_up_late.py`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_scripts_that_set_up_late.py`.
