# Four answers about a set went by its first part

Independent tests of the core and of the clients found them.

| what showed | the fix |
| --- | --- |
| `update` with a name gave its limit or priority only to the first part. | The two together are refused for a set. |
| An extension named no silent server of a later part. | The wait for shims covers every part that it reached. |
| A release said "queued" of a set that a dependency still held. | It looks at all parts. |
| `client.wait(12)`, with a number, returned once the first part had ended. | It compares strings. |

`tests/scheduler/core/test_ends_of_sets.py` has `test_a_name_takes_no_other_change_away_from_the_later_parts` and `test_a_release_says_that_another_part_is_still_held`. The extension is tested [with its retry](retry-of-an-extension-drops-its-warning.md). The last is in `tests/end_to_end/test_sets.py`: `test_wait_tells_a_set_that_was_cancelled_from_one_that_dismissed_its_server`.
