# Who confirms a new time limit

**The problem.** A shim enforces its limit alone, and the log confirmed a change alone. Independent tests lost a confirmed
extension behind a paused agent, behind a dead relay, and after an outage of 25 s that the uptime had left out.

| option | why, or why not |
| --- | --- |
| Refuse by the dates, near the limit | One stepped clock would bar every extension, and a paused agent would still lose one. Not built. |
| Run the job again after an old limit | Built, but a job without restarts may not run twice, and a long one would lose its work. |
| Agents report each task's age | Built. It refuses after an outage, and mends usage. A relay repeats an old status, so it is not enough. |
| Wait until each shim reports the version | Built. It covers every cause, for one report from each server and a wait of up to 3 s. |

The change is in the log before the wait begins, so the answer cannot become a refusal. It names the servers that have not
confirmed instead. A shim of release 0.3 reports no version, and its having answered is taken for one.
