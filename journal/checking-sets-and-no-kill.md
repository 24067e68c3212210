# Checking sets and `--no-kill`

The last changes up to 8b89b45d were read by somebody who wrote none of them. Each suspicion was then tried on the bare state machine, the planner or a lab of two servers. None was tried under load.

## What was found at 8b89b45d

| what went wrong | why | why no test saw it |
| --- | --- | --- |
| A heterogeneous job's script ran its next line and succeeded, though the server of its step in another component had lost power. | `srun` told the first shim of node rank 2^32, which stood for another part. The shim takes ranks below 2^20, and `srun` ignores a refusal of its news. | No test lost a step in another component. |
| After a server had rebooted with its disk, a script with `--no-kill` hung in its next `srun`, and its history told of no loss. | Only a fence, or an agent with no record, put the server among the lost peers. An agent with a record reports an ordinary exit. | The tests only fenced. |
| A set was still queued a minute after its latest start, beside borrowers. | The first part keeps the promise, and the part that had crashed kept its pause. | Crashing owners were tested only as plain jobs. |
| A borrower was evicted 64 times in 15 minutes for a crashing set, against 4 for a like plain job. | The first part evicted, then the crashing one was put off, and all looked again after 15 s. | Likewise. |
| A script with `--no-kill` can have its own exit, or only "it was ended on" a server that was shut down, as its reason. | A lost task counts as finished once the script has begun, even if that loss ended the job. No restart is used. | No test read the reason. |

The first four are mended. The rank for another part is within the shim's bound, any exit that is a loss with no record names a lost peer, and a set has one pause, which is judged before any part evicts.

## What held

With `--no-kill`, only a fence or an agent's word frees a slot. A shim that got SIGTERM ended the job as failed, and its script did not go on.
A set that was held both by its user and for a restore kept the user's hold when an operator released a later part.
Reading found no further change to plain jobs in 4d946535's scheduler, agent and client, and no fault in 148cc630, c113c4fd or 6cde50ce. Its changes to Slurm's commands and the dashboard were not read.

## Changed tests

| change | verdict |
| --- | --- |
| 0cf7d818 | **Slightly looser than it need be.** Any problem of a server with an unstarted task lets that attempt fail without using a restart, where the product excuses a failed check. In four seeds it newly excused 19 attempts, and each did have a failed check. `server.check == "failed"` would be exact. |
| 18622061 | As strict. It asks for the same 50 meetings, on the same seeds in the same order. It is slower to notice that two features seldom meet. |
| 4e3ff1aa | As strict. Two stand-ins gained an empty field, and no assertion changed. |
