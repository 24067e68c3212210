# A set could not be updated once its first part was in the history

An independent test of the core found it. `update` and `release` found the other parts through the first one's record.

They now find them by the set's number, which costs at most 127 look-ups for a number that the state lacks. Keeping finished parts in the state was rejected: records leave in the order of their ends, so one long set would hold back the whole site's history.

`tests/scheduler/core/test_ends_of_sets.py`: `test_its_number_reaches_its_parts_though_the_first_is_in_the_history` and `test_a_release_by_its_number_reaches_them_too`.
