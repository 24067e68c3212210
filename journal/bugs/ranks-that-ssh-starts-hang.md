# Ranks that ssh starts disagreed on their flows

**How it showed.** By reading: such ranks get none of the variables by which the agent gives a job more flows, and hang with those that do.
And a job that came by plain HTTP with its own number of flows was planned with another.

**The cause.** Every job was taken to have all its ranks started by Hocket. Only the Python client looked for a job's own settings.

**The fix.** A job whose script or command runs `ssh`, `pssh`, `pdsh` or `clush` keeps the site's usual flows. A wrong guess costs it only
that lever. The replica now looks too, which takes 0.2 ms for a script of 100 lines, and about 0.14 ms for each KB.

**What stays open.** An `ssh` in a file that the job calls is not seen. Only withholding more flows from every batch job would cover that.

**The test.** `test_a_job_whose_ranks_ssh_may_start_keeps_the_usual_flows` and `test_and_one_that_comes_by_plain_http` in
`tests/agent/executor/test_flow_variables.py`.
