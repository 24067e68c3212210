# The manual's copy met three faults

**Found by** an independent test of `--after-save`, with the command as printed.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A true save was `unconfirmed` after 10 s. | The search for writes took `$new/*` for `/*`. | It passes over a word that begins with a variable with no value, and ends at its first hit. | `test_a_variable_with_no_value_does_not_lead_the_search_to_the_root` |
| The job failed on a link such as `latest`. | `cp -rl` follows links. | `-P` | `test_a_link_to_the_latest_step_is_moved` |
| A trap was refused, since it "would remove 2". | `2>/dev/null` was read as paths. | Redirections are dropped. | `test_a_redirection_names_nothing_that_is_removed` |

**Cost.** None.
