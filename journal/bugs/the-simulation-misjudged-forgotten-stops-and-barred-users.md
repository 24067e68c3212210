# The simulation misjudged forgotten stops, and barred users

**Found by** CI and a run of further seeds. In each case the scheduler was right.

| complaint | cause | fix |
| --- | --- | --- |
| P13, a lost restart | A job was evicted, a restore forgot that, and the agent restarted. A real agent keeps the ticket with the order on its disk. The simulated server ignored `KeepTicket`, so the exit looked like a crash. | It keeps the ticket. No rule changed. |
| P13, a lost restart | A restore forgot a stop that had reached no server. The job ran on and crashed by itself, with no restart left. The referee took the attempt for a stopped one, which is free. | Such an attempt counts as a failure, but only if no agent told any task to end and the restored log has no such order. |
| P7, a sound job withdrawn | A user's prologs had failed in three rounds, so her set on standby was held, as [documented](../../docs/prolog.md#when-one-fails). The referee excused only jobs on the server that had failed. | It excuses a job that is held so from standby, if it has itself seen three of that user's prologs fail. |
| A part of a set ended for no reason | A release raises the number of a job, which keeps its last orders. The referee judged an old withdrawal again under the new number. | It goes by the number of the attempt that got the orders. |

The first two came to light since restored jobs now end by the ordinary rules, where they were held.

**Test.** `test_features_meet.py`. Any change of the source deals the seeds anew, so none is kept.
