# Loans in the state machine

A quota was only a ceiling, so accelerators that one team did not use stood idle. Jobs may now borrow them. This page is about how an owner gets
them back. [The manual](../docs/loans.md) has the behaviour.

## Who holds the servers during an eviction

An owner must start within the borrower's grace plus 10 s, whoever leads by then, and no slot may ever be given to two tasks.
The three designs were compared by reading, and only the last was built.

| design | why not, or why |
| --- | --- |
| A new decision to evict. The planner remembers the owner, and starts it when the borrowers are gone. | Nothing is logged for the owner, so a new planner may choose other servers and evict a second set. The start also waits for a round of planning. Rooms could log it, but they hold only whole servers and no quota. |
| Place the owner at once, as a training is placed beside CPU jobs, and have agents hold its launch. | Two tasks would share a slot in the log. Charges, time limits, standby and adoption all take a placement for a start. |
| **A claim.** The planner gives an ordinary start. The validator evicts whoever borrows those slots, and keeps the start with the queued job. | No new decision or message. The planner is told that the job runs, so its owners' side never sees a borrower. The state machine starts the job in the entry that frees its last slot, and checks everything again. |

With real processes under load, an owner whose borrowers ignored their signal ran 8.4 s after its submission, with a grace of 8 s
(one run of `bench/run faults --only eviction`).

## What went wrong

- Claims were first settled at the end of each entry. The state then depended on how commands were batched, which the random stream found in 2 of
  20 seeds. They are now settled after each command. That would cost a wide job its width for each exit, so a claim counts the servers that are done.
- The first schedules let a borrower save for 6 s and leave a child that ignores signals. The checkers take 5 s without a loop for a stall, and such a child
  rightly makes a save `unconfirmed`, so they reported 62 violations that were the schedule's own. It now saves for 3 s with no child, like the other stops. No checker's limit changed.
- A restore during an eviction showed a good save as failed, as it would have any stop's. The earlier attempt's exits are made up once a later one is found, so its stop is now `lost`.
- A shim added its wait for a silent peer to the grace, so an owner on the sound server could wait for twice the grace. A borrower's wait now comes out of its grace.

## Smaller choices

- **A borrower has only its grace to save, at every stop.** Shortening only an eviction's save would need an order that cuts a save already under way.
- **A job that keeps crashing pauses its evictions.** The pause needs nothing of the planner. It was first derived from the length of the job's backoff, to need no record. But lost servers, a late failure and requeues lengthen that too: one crash after two lost servers paused an owner, and a sound script that worked in chunks of 5 minutes came to wait an hour for each. So crashes are now counted. A requeue within a minute is one, since `train || scontrol requeue` is a common way to restart.
  Keeping borrowers off its servers instead would idle them for a job that may never run.
- **A borrower's last save is what the library says,** at most once a minute. Watching a plain job's files was not tried: it names no checkpoint, and a scan can hang on a shared disk.
- **No QOS borrows until an operator names one.** Scripts that say `--qos=scavenger` run today, and would begin to be killed.
- **Borrowed time is no part of a fair share,** or a sweep on idle servers would put its team's trainings behind.
- **The private loans of CPU jobs and of the calendar stay.** Both are given to any job with restarts, without its asking, so replacing them by `--borrow` would leave those jobs waiting
  or refused. They share the one way to evict, and the rule that holds a released job after its eviction.
