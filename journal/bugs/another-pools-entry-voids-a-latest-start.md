# Another pool's calendar entry put off a latest start

An independent check of clients' records found it. A server was drained for some seconds, a maintenance of
another pool was entered meanwhile, and the first job's latest start moved by ten hours for good.

Any change to the calendar or to a limit dropped a promise that was in doubt, whatever the cause of the doubt.
The planner now remembers what was changed, and puts a promise off only if it could be kept without that.
While it is in doubt for another reason the question stays open, so a change that shows only once a server is
back counts then.

`tests/scheduler/queueing/test_waits_beside_room.py::test_another_pool_s_entry_puts_off_no_latest_start`.
