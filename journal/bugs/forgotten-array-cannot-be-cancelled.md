# An array that a restore forgot could not be cancelled

An independent test of the core found it. Agents list only elements, and whole ids were compared.
An element now goes by its array's number too. Filters such as `cancel --user` still pass over forgotten jobs.

`tests/scheduler/core/test_forgotten_gangs.py`: `test_its_user_can_cancel_it_also_where_it_is_heard_of_later`.
