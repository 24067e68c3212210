# A script that started late lost that time from its limit

**How it showed.** The agent of a script's first server was paused for 30 s at the start. The job then failed at its limit of 40
s, after running for 10. An independent check of the promises found it.

**The cause.** A script starts last, and its other servers counted the limit from their own start.

**The fix.** Their shims wait, as a gang's do, until the scheduler says that all have started, or the first shim answers, or a
step comes. A container on those servers is so made later.

**The test.** `test_the_time_limit_of_a_script_s_other_servers_begins_with_the_script` in `tests/scheduler/core/test_standby.py`,
and `test_a_script_s_other_server_keeps_its_time_limit_until_the_script_starts` in `tests/end_to_end/test_peers.py`.
