# Nothing was placed while the planner loaded

**How it showed.** An independent check skipped the step of [deploying](../../docs/deploying.md) that compiles the planner, and
no job was placed for its first 64 to 84 s. In a fault run on an overloaded machine, a new job took 19 s of its 15 after a
blackout, of which 10.7 s were the planner's loading. That broke P11.

**The cause.** The planner's process loaded or compiled all its code before it answered, and the leader waited up to 180 s.

**The fix.** The process loads Hocket's policy in a thread, and can answer by best-fit meanwhile. The leader uses that once a job
has been queued beside a free slot for 5 s. An ordinary load takes about 2 s, and is waited for as before. The stand-in is the
one for a planner that keeps dying: it keeps latest starts and changes no plan. When the planner has loaded it is briefed, and
gives turns to the jobs that were started meanwhile. Those were placed with no regard to the network, and have no
pinned spines. Nothing starts before NumPy and Numba are imported, which is about half of an ordinary load. A cache of compiled code
that cannot be read or written used to kill every planner as it loaded, and is now done without.

**The tests.** `tests/scheduler/planning/test_loading.py`, and `tests/planner/test_code_cache.py`.
`test_a_job_is_placed_even_while_the_planner_s_process_is_importing` is expected to fail.
