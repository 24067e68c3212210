# A dead server could stay `up` after a site went from five replicas to three

**How it showed.** Only the first leader after the outage marked the servers of replicas 3 and 4 as silent. If it was deposed
first, nobody did. An independent tester of the operator's tools suspected it from the code. We showed it with a test of the
leader's sweep, and not on a cluster.

**The cause.** A leader looked for lost replicas among those of `site.toml`.

**The fix.** It looks among those at which the log has agents.

**The test.** `test_the_servers_of_a_replica_that_has_left_the_site_become_silent` in
`tests/scheduler/replication/test_outages.py`.
