# A queued job failed if servers shrank

A job asked for memory, and a server came back with less while it was queued. It was placed there with too few slots,
and failed at its start.

Its slots were counted once, when it was submitted.

The validator counts them again for the servers of each placement, and hands the job back with more slots, or with the
servers that it no longer fits to avoid. A job that gets more slots gets a new latest start. One that cannot run
without a server that is now too small still fails, and says why. That is open. Sending it back to the queue was
considered and dropped, since the planner would empty servers for it again and again. It needs a hold of a new kind.

`tests/scheduler/core/test_resources.py`: `test_a_queued_jobs_slots_are_counted_again_if_servers_shrink` and
`test_a_queued_job_avoids_a_server_that_has_become_too_small_for_it`.
`test_a_queued_job_waits_for_the_repair_of_a_server_that_it_needs` is expected to fail.
