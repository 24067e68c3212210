# Installing a release under a running agent failed new jobs

**How it showed.** They failed with "its shim process died". An independent tester of the operator's tools found it.

**The cause.** The agent started whichever shim was installed, and that needed orders which the agent did not give.

**The fix.** An agent reads the shim's code when it starts, and runs shims from that copy in memory. Agents of format 2 do not, so the
shim also fills in what their orders lack.

**The test.** `test_a_release_that_is_installed_under_a_running_agent_fails_no_job` and the next, in `tests/agent/test_upgrade.py`.
