# Two failed gangs kept idle servers, and waited for each other

**How it showed.** At the end of an outside check, with seed 930301 and all faults healed, three jobs were still queued in a pool of six idle servers.
Two gangs of three each kept two servers, avoided the third, and waited for another. Its records are gone, but two crashes of each give the same picture with the real planner.

**The cause.** A job that lacked a server was offered only idle ones, and a kept server is never idle. That held even for one that its own job avoided.
So they waited for 5 minutes. Gangs that had each lost a server waited for 10, though together they had enough for all but one.

**The fix.** A job that can thereby start at once takes the empty servers of other jobs that lack one, unless they have a higher priority. It first takes those that
they cannot use. The stand-in does the same. Each exchange starts a job, so this cannot go in circles.

**What the first version got wrong.** Random sites of many failing gangs showed both. A job that had taken a server lost all of its own at its next crash, since two rooms overlapped.
And a job for which the site had too few servers left gave way to nobody.

Marking such a server as taken still left it in two rooms in the log, which the random streams forbid. Now the two jobs exchange servers. If that would split a segment or
break an exclusion, the job that gives way loses its room. So a larger job with segments does not give way. A latest start still goes before all of this.

**Also considered.** A server that its job avoids could be free for everybody. But on a full site the job would then lose its restart in place, once the avoidance has ended.

**The tests.** The five from `test_two_that_each_avoid_a_server_exchange_those` on, in `tests/scheduler/queueing/test_kept_servers.py`.
