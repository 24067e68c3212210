# A starting gang waits without end for a silent server (open)

**How it shows.** A known issue. All servers were ready and were told to start, and one fell silent before it reported its task. The others stay reserved until it is back or fenced.

**The cause.** The log cannot tell a dead server from one whose shim is at work with only its agent away. In the second case the job is running.

| option | verdict |
| --- | --- |
| Stop a job that may run again after some minutes. | No. That would end a running job with no proof. |
| Send the other shims the order to give up, which ends only a shim that still waits. | Not as it is. A shim that has begun keeps that order, and would no longer wait for a silent peer at the job's end. |
| A new order, which a shim that has begun ignores. | Sound, and not built. It needs a field in `Launch` and a signal that shims of 0.5 do not know. |

**The test.** `test_a_gang_that_has_partly_started_is_stopped_if_a_server_stays_silent`, in `tests/scheduler/core/test_weaker_rules.py`, is expected to fail.
