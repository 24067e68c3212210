# A hook's output reached every user

**How it showed.** A failed prolog's last words named a job's folder. `hocket servers` and `sinfo -R` showed them to anyone, and they were copied into the history of other users' jobs. An independent test of users' rights found it.

**The cause.** The output is part of the server's problem, which was public.

**The fix.** Every reader but an operator's list of servers and the job's own history gets the problem without its output. That is cut off as it is shown, so it also covers the reasons that earlier releases stored.

**The cost.** `sinfo -R` shows an operator only the exit code.

**The tests.** `tests/scheduler/api/test_hook_output.py` and `tests/scheduler/core/test_hooks.py`.
