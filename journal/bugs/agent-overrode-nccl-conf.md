# The agent's variable hid a user's nccl.conf

**How it showed.** In an independent test against outside sources, 8 flows were planned and the job was given 2.

**The cause.** NCCL prefers any variable to its files, and the agent handed its own on.

**The fix.** The client passes on the names that the file sets, and the agent gives none of those. NCCL itself was not run.

**The test.** `test_the_agent_s_variables_do_not_hide_a_user_s_nccl_conf` in `tests/agent/test_records_and_settings.py`.
