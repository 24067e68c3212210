# Two jobs of deepspeed on a server took one port

**How it showed.** The second failed with `EADDRINUSE`. An independent test of the clients found it.

**The cause.** Its launcher replaces `MASTER_PORT` by its `--master_port`, which is 29500.

**The fix.** A deepspeed that is the job's command gets that option, before the user's own. A word that may be only a folder or a value is left alone.
[In a script](launchers-meet-at-a-fixed-port.md) the port is still fixed.

**The test.** `test_deepspeed_gets_the_job_s_port_before_any_of_its_own` in `tests/agent/executor/test_launcher_options.py`.
