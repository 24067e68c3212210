# One job that excluded most servers voided the latest start

A job of a higher priority that could run only on one busy server was queued. From then on no job was first,
and a large job started 154 hours after its latest start.

Such a job went last only within its priority. The promise was made to the foremost job, whatever it was, and
that of such a job is empty. Fair share had the same flaw: it kept idle servers from a heavy user for such a
job, which could not use them. And it claimed its tenant's quota all the while.

The promise goes to the foremost job that does not exclude most servers. One that does, and has a higher
priority, still takes its servers when they are free together, and still stops lower priorities. It claims a
quota only once it has room. At first no servers were gathered for it at all, and a review found that a stream of
lower priorities then starved it: a job for four named servers waited over 12 hours, where it had waited 0.6. So the
foremost such job keeps the servers that it needs from lower priorities, as in plain backfill, except from a first job
that is overdue. The cost: those servers may stand idle for up to the maximum delay at a time. The referee of the tests had an excuse for this case, which is gone.

`tests/scheduler/queueing/test_features_together.py`:
`test_a_job_that_excludes_most_servers_takes_no_promise_from_a_lower_priority`,
`test_a_stream_of_lower_priorities_does_not_starve_it`,
`test_what_is_gathered_for_it_goes_to_a_first_job_that_is_overdue`,
`test_a_job_that_waits_for_the_few_servers_it_allows_ties_up_no_quota` and
`test_such_a_job_keeps_no_idle_server_from_a_user_who_holds_much`.
