# A slow store could not be backed up or joined

A review gave the store a second for each answer. `hocket store backup` then said that there was no leader. By the
same cause a restore that had worked was reported as not done, and a stopped member could not check its claim.

A client begins with half a second for each request, and learns to wait longer. These made a new client for each
try, so they never learned.

A client that is used once gets three seconds. So an operator's command takes that much longer to pass over a member
that is paused.

`tests/store/test_restoring.py`: `test_a_store_that_needs_a_second_for_each_answer_is_joined_saved_and_restored`.
