# A record for each attempt, and one function for its outcome

**The problem.** `Job` had 75 fields, about 30 of them reset by hand in three places. Each exit changed the job through a
chain of `if`s, and one branch recovered a fact by splitting its own English reason. We ran 23 kinds of exit in pairs, on
4 kinds of job at 6 moments, in both orders. Of those 12,696 pairs, **3,739 gave another cause, exit code, rank or fate in
the other order, and 2,155 another state or count of restarts.** Many of these pairs are unlikely on a real site.

**What we chose.** An `Attempt` holds stop orders and a row for each task. `outcome.py` maps each row to a claim, and the
first of 16 rules decides. Ties go to the earliest failure, then the lowest node rank. Now **0** pairs differ, and the test
compares the whole job, the servers and the accounts. `Job` has 43 fields.

## Keeping a report cheap

| option | verdict |
| --- | --- |
| Judge all rows at each exit | Quadratic. Not built. |
| Fold the rows into a commutative summary | Not built. A row's verdict depends on task 0's exit and on the orders, so each new rule would need its own proof that the summary loses nothing. |
| Judge a few witnesses at each exit, and all rows at the last | Chosen. The final outcome is a function of the rows by construction. A poor witness can only spoil the reason shown while the job stops. |

Rows are frozen, in pages of 128, so a snapshot still needs no copy, and a change copies 256 pointers at 16,384 servers.
The orders that all tasks share are one derived tuple, and a job's servers are told only when it changes. Before, every
better reason and every lost server told them all.

`bench/run reports`, in microseconds a report: the range over four kinds of end and three alternating runs, on a busy machine.

| servers in the job | before | after |
| --- | --- | --- |
| 16 | 35 to 62 | 47 to 86 |
| 2,048 | 195 to 340 | 41 to 64 |
| 16,384 | not run | 51 to 101 |

The old cost was mostly the standby's scan of all tasks at each report, which the counts replace. Narrow jobs pay about
a quarter more. The last report of the widest job takes 33 to 111 ms, once.

**Still grows with the job:** `Launch` lists the peers, the lost and the finished ones, and the last list is made by
reading every row. That needs a change to the protocol.

## What had to change for the order not to matter

- A script that has finished succeeds even if the loss of an idle server was heard first. That alone would have let a
  script succeed whose `srun` was killed under it. So a step that was told to end now spoils the success, unless the
  script had left it behind.
- A gang of which no task started goes back to the queue, as a job of one server did.
- "The first exit heard is to blame" is gone. Two tests relied on it, and now give their crashes times.
- A first design let any crash that was heard before the limit was due beat the limit. But the log's clock loses time in
  an outage, so the peers' crashes at a real limit would have restarted the job. The crash must also be heard 5 s earlier.
- A silence used to end at the agent's latest connection, which also moves when it changes replica. It has its own time now.

When a report is heard is still a fact in its row: it says whether a crash fell before the limit, or within a silence.
Counting a silence that ended just before the crash would restart more cut-off scripts, but would also run more scripts
again after their own failure. Correcting failure times by the replicas' measure of each clock would let one replica's
wrong clock move the blame. We did neither. The shims now keep one clock, and a failing shim says which peers it
could not reach. A server counts as cut off only if it was both silent and unreached, however briefly. A cut that is over
before the crash still goes unseen.

Rows are dropped when the attempt is over, but for a byte each that says whether the task ran. A missing log is judged by
that byte. It had been judged by a count of reported starts, so a task that was lost before its start was heard showed a
complete, empty log.
