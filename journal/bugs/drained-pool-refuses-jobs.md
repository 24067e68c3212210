# A drained pool refused jobs that name cores or memory

An independent test of earlier leads found it. Admission counted only servers in service, so with none it knew no size.
It now falls back on the drained and fenced ones, and still leaves out any that is undersized.

`tests/scheduler/core/test_true_answers.py`: `test_a_pool_keeps_its_size_while_all_its_servers_are_drained`.
