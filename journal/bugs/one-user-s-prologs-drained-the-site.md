# One user's prologs drained the site

**How it showed.** An array, a set or a loop of `sbatch` whose prolog always failed drained every server. Independent tests of the queue and of users' rights found it.

**The cause.** Failures were counted on one job's record. And they were counted only by attempt, so one wide job could drain the site at once.

**The fix.** A failure counts against the job's user until that job starts somewhere. Three rounds bar the user, and so does a failure beyond 5% of the site, which drains nothing.

| option | verdict |
| --- | --- |
| Three failures in a row, reset by any start of the user's | A sweep in which every other job is sound still drains everything. |
| Three drained servers for each user | One broken rack would bar whoever is placed there first, and stay in service. |
| Only rounds | A wide job or an array drains the site in the first round. |

**The cost.** A user whose jobs meet over 5% of the site broken at once is held until an operator's release. Failed epilogs are not counted, since such a server may be unfit for anyone.

**The tests.** `tests/scheduler/core/test_hooks.py`.
