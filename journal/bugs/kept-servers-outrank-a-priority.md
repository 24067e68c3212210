# A job that could not start kept its servers from a higher priority

**How it showed.** A job on all four servers left one that was drained. One of priority 5 then waited for minutes beside the other three. An independent test of the running system found it.

**The cause.** The first job was considered only in mending a room, which is not tried for a job that the usable servers or its quota cannot hold. The stand-in considered it only for a whole room.

**The fix.** Every waiting job's kept servers are held against the first job's promise.

**The test.** `test_also_while_it_lacks_one_whether_or_not_the_site_has_enough` in `tests/scheduler/queueing/test_kept_servers.py`.
