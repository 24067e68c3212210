# A queued job failed if servers shrank

**How it showed.** A job asked for memory, and a server came back with less while it was queued. It was placed there, and
failed at its start.

**The cause.** Its slots were counted once, when it was submitted, and the planner knew nothing of sizes. A first fix had the
job avoid such servers, but that is only a wish, which the planner drops if nothing else will do, and other policies ignore.

**The fix.** The validator counts the slots again for each placement, and hands the job back if it needs more, with a new
latest start. The planner is told each server's size, and treats one that cannot hold a job at all as drained, for that job.
So the job waits, holds up nobody, has nobody stopped for it, and `why` counts those servers. The validator checks this too,
for a decision that was already on its way. `Decided` has a new last field, `knew_sizes`, so that old entries keep their effect,
and `Waiting` has `too_small`. A change of a server's size costs the planner one pass over the jobs that ask for cores or memory.

**The tests.** `tests/scheduler/queueing/test_shrunken_servers.py`, and in `tests/scheduler/core/test_resources.py`
`test_a_queued_jobs_slots_are_counted_again_if_servers_shrink` and `test_a_queued_job_waits_for_the_repair_of_a_server_that_it_needs`.
