# A time limit beside a dead server

**The problem.** In the outside check's seed 729400, job 2036 lost its save. Its trainer had only a signal handler and ran under a script.
One server lost power 0.5 s before the time limit, and the other was cut off 0.6 s after it. That shim waited half of the save limit for the dead one, and killed its trainer unwarned.
It followed the rule that no such trainer is signalled until every server has frozen its scripts. Otherwise the silent server's trainer could follow it into the save and exit with 0, and its script would publish half a model.

**What a time limit adds.** Every shim freezes its scripts at the limit by itself, with no word from anybody. So a silent server is harmless there, but for three cases.

| the silent server's script could go on if | so a shim needs |
| --- | --- |
| its shim is paused or dead, while its job runs | that its kernel does not answer either, for three rounds of probes. A shim that has never reached a neighbour may be behind a firewall, and concludes nothing |
| it has a later limit: this server missed an extension, or that one a shortening | an answer from the scheduler to a ping that was sent after the limit, and a limit that was never shortened |
| it began later | to wait 10 s, or half of the wait that it has |

The agent sends that ping at once. Job 2036's server would have missed the next regular one.

**Options that lost,** all by reasoning, and none built:

| option | why not |
| --- | --- |
| Always signal at the end of the wait | It trades a lost save for a published half model, after one paused shim. |
| Trust the limit with no word from the scheduler | A server whose Ethernet has failed misses an extension, while its trainer still reaches the others by RDMA. |
| Let the scheduler pass silent servers over | It notices a silence after 6 s, and cannot tell a dead server from a paused shim. |
| Put an extension into force in two phases | It would also warn a server that is itself cut off, and prove what the ping only makes very likely. It needs a second round of orders, and a scheduler that dies between the two would end a job that runs on today. |

**What was measured.** `tests/end_to_end/test_limit_beside_silence.py` cuts a real server off. Its two tests of a save failed before the change, and pass after it.
With the guards above taken out, its other two tests both publish half a model. A first version cut the server off before its neighbour had ever probed it, and so failed on a busy machine. It now waits for those probes.

**What still stands.** A server that is itself cut off at its limit kills such a trainer unwarned. So does one whose peer died before the first probe, in the job's first second or so. So does a cancellation beside a server that is not fenced within the save limit.
The ping's answer may come from a relay or replica that has lost the log in the last few seconds. Harm then needs an extension and a cut between the job's servers in those same seconds.

## Three smaller findings of those runs

- **A charge was 1.4 ms longer than the job's stay.** The kernel gives a process's start in ticks of 10 ms, rounded down. A charge now begins at the end of that tick.
- **Seed 270280's job 5062 had the wrong reason.** Its `srun` waited for a server that had lost power 8 s before the limit, so the limit really did end it. But the loss should have been the reason.
  No shim had seen that server, so its end was dated to when it was found silent, 6 s late, and then had to be 5 s before the limit as well. That slack is for failures that a limit causes, and no longer applies to a server that left no record.
- **The undercharge of a fenced job stays.** A job with no restart finishes at the fence, and a finished job's record never changes, so the disk's reading comes too late.
  Charging until the fence would bill a server that died for up to 30 s more, or for hours under fences by hand. The charge stays with what is proven.
