# Wide letters outgrew a user's share of the queue

Held jobs whose long variables had one emoji each took over 600 MB on every replica, for a share of 150.

A text was counted by its bytes in UTF-8. Python keeps every letter of a string as wide as its widest, and
keeps the UTF-8 as well once a snapshot has made it. A job's name was not counted at all, nor what an update
made of it.

Every text of a spec is counted as Python keeps it, and a new name must find room like a submission. Fewer
jobs with texts that are not ASCII now fit into the queue and the history.

`tests/scheduler/core/test_fair_bounds.py::test_a_text_is_counted_as_the_memory_that_it_takes`, and
`test_a_new_name_is_counted_and_must_find_room` beside it.
