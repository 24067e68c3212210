# A retry of an extension dropped its warning

An independent test of the core found it. The log's answer named the servers that were silent then, and the API named those that were not silent now. A retry gets the first try's answer, so a server that fell silent in between was named by neither, and the job was killed at its old limit with no warning.

Only the API names them now: all that have not confirmed the limit.

`tests/scheduler/core/test_extensions.py`: `test_also_a_silent_one_of_any_part_whenever_it_fell_silent`.
