# Ranks that a called file started by ssh disagreed on their flows (partly mended)

**How it showed.** They lacked the agent's variables, so the job would hang. It was a known issue.

**The cause.** Only the command and the batch script were searched for `ssh`.

**The fix.** The client also searches the scripts and Python files that those name. A wrong yes costs only the extra flows. An imported module is still missed.
Giving more flows only on request would end that, but would take them from every job for the sake of few.

**The test.** `test_ssh_in_a_script_that_the_job_calls_counts_too` in `tests/agent/executor/test_flow_variables.py`. The next is expected to fail.
