# A flipped bit in a date shortened lists of jobs

An independent test of the operator's tools found it. The table `blocks` narrows a search by date, and nothing checked it. Nor was the index
of readings checked.

Both are now read twice, from the table and from an index. If those disagree, the file is damaged, and is salvaged. An older file gets the
new index when it is opened.

`tests/scheduler/history/test_coming_back.py`: `test_a_flipped_bit_in_a_date_shortens_no_answer`.
