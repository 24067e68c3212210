# A released singleton ran beside a later one

An independent test of the core found it. After a restore, the first of a chain was released while the second still ran.

A singleton awaits only earlier jobs. Its release now waits while a job of its user runs that the backup had not placed, unless that is known to have another name.

`tests/scheduler/core/test_singletons.py`: `test_none_is_released_while_a_later_namesake_may_run`.
