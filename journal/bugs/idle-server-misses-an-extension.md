# A script hung on an idle server that had missed an extension

An independent test of the core found it. The server had no step at the old limit, so its task left well, and counted as finished. The script's next `srun` waited for it until the new limit.

An idle task now says at which limit it left. If that was an old one, and the script has not finished, the job is treated like any that missed an extension: requeued if it may run again, and else failed. That also ends a script which would have needed no more steps there. Tasks that 0.5 started do not say it.

`tests/scheduler/core/test_extensions.py`: `test_so_does_a_script_whose_idle_server_left_at_the_old_limit` and `test_no_script_waits_for_such_a_server`. They do not cover the shim's half, which was checked on a lab.
