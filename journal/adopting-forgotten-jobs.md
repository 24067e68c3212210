# Adopting the jobs that a restore forgot

## The problem

A job that began after a backup was known only as a name on a server. Each list, filter, quota, port, step and cancellation had its own code for that, and six
known issues were places that had none. A job that had also ended was lost with its charge, and one that was cancelled came back as failed.

## The design

Each launch carries a sealed *ticket*: the attempt's placement, an abridged spec, its orders to stop, and what the job had been charged before. The agent keeps the latest with every exit.
After a restore a ticket first makes the job, held as if it had waited in the backup, and then its attempt, which the usual rules carry to its end.

| question | rejected | chosen |
| --- | --- | --- |
| Who ordered an end? | The agent's word, which a server could invent | The orders are in the ticket, and a change sends a new one |
| What is in a ticket? | The job's record, whose fields change with each release | A record of its own, to which fields are only added |
| Which ends are told? | All 2,000, from every server | Those that the log recorded after the backup's position, 32 to a page |
| How are earlier attempts charged? | By replaying each, in whatever order servers report | The latest ticket has their sum, and the others are ignored |
| A job that has already left for the history | Keeping all finished jobs until every server has reported | Only numbers that the backup had not given out are made, and those with several attempts are remembered |

## When to adopt a gang

| option | verdict |
| --- | --- |
| At its first ticket | Not built. An unheard server may hold the same slots for a job of the backup, whose success it is about to tell. The planner and every check assume that no slot has two jobs. |
| When every server of the site has reported | Not built. One dead server would hide all forgotten jobs, and end their shells. |
| When its own servers have | Safe, but one dead server of its own hides it. |
| **That, or at once if it lives and the log has its slots free** | Chosen. Otherwise it is shown as held, can be cancelled, and takes steps. |

## Costs

One run each, on the pure state, with the agents' own state machines.

| what comes back | entries | applying them | longest | log |
| --- | --- | --- | --- | --- |
| 2,000 ended jobs of one server | 69 | 1.0 s | 21 ms | 740 KB |
| a running job of 1,024 servers | 1,027 | 0.2 s | 16 ms | 590 KB |
| the same, ended | 1,027 | 0.6 s | 206 ms | 570 KB |
| one element of a forgotten array of 10,000 | 7 | 0.75 s | 377 ms | 1 KB |

A ticket adds 270 bytes and about 4 µs to a launch, and 335 bytes at 1,024 servers. At half a millisecond for each end, 12,000 servers with a page each would put three minutes of work
ahead of any submission. So a replica has only four pages on their way at a time. A large site with a million ends since its backup thus needs about ten minutes until every server has been heard. That was computed, and not run.

## Wrong guesses

- The orphans could not all go. A fenced server's tasks are orphans, and so is a task of release 0.4, which has no ticket. Those are now only names, which are spared and keep their servers.
- An attempt that a later one overtook was first charged up to the backup. The simulation found it overcharged when it had ended, unheard, before that. It now costs nothing itself, and the later ticket has the sum.
- A cancellation of a job that was already stopping changed no order of its launch, so its ticket was not sent. The generator of commands found that.

## Smaller parts

- The reserve of ports is gone. A gang's first server has reported before anything is placed on it, and its ticket has the port.
- A removal leaves a mark among the revocations. So a server that was moved since the backup can be added again, which also removes its old number. Matching machines by their launch tables would fail at any reboot.
- After a give-up, older records of the history count only if one of the state's marks is among them or just before them. That alone gave up a young site's own first records when one after them was damaged, so a run also counts if it led up to a record that this disk set aside. Otherwise up to a day more is given up.

## A job that is shown as finished while it runs

Two ways led there.

**It ran on a server that the backup lacks.** All known servers had reported, so the job was ended, and that server's agent called later. The number of servers is now a mark among the revocations, which outlast a restore.
So the log awaits those servers from the start. The price is that an operator must add and fence one that has since died, before anything is released.

**It was released, and a later backup had it as finished.**

| option | verdict |
| --- | --- |
| Open its record again | Not built. The history's serials count the finished jobs in order, and its records are never rewritten. A job would have two records, and its array and dependents have acted on the first. |
| Let it run, with a warning in its status | Not built. The status would still be wrong, and the run uncharged. |
| **End the run** | Chosen. The log has forgotten the only release that allowed it, and a cancelled job's run was ended already. The run's work is lost, and it may leave its output half written. |

A job that has left for the history is known only by its number. So the log keeps the ranges of numbers that restores jumped over, and spares those: after three restores, one of them can be a job that this log never knew.

## Running a forgotten job again

A ticket has no environment or script, so at first a job that the backup lacked failed after a stop or an eviction. P13 and P19 were given an exception for that, and their checks an excuse. Both are gone.

| option | verdict |
| --- | --- |
| Never stop such a job | No mend. It may have saved before the restore, and P19 also promises the owner its start. |
| Put the whole job into its ticket | Not built. A job may have 128 KB and a server 256 tasks, so tickets would fit no status. Each of a wide job's servers would send the same copy into the log. |
| Fetch it from a server at the release | Not built. That may be days later, when newer logs have pushed it out. |
| **A sealed submission beside the ticket** | Chosen. Only a job that may run again has one, and only on its first eight servers. A large one is sent once on a connection, with its spec. Agents show those of the job numbers that the backup had not given out, in the pages that they send anyway. |

The job is then held and released like one of the backup. Two refusals are new: its key may have made a second job meanwhile, and a later singleton may not be waiting for it.
A crash with no restart left still fails it, where a job of the backup is held, since a person may have requeued that.

It costs only the launches that carry it. These are three alternating runs on a busy machine, each the best of seven.

| variables | µs to make a server's orders, without | with | their bytes, without | with |
| --- | --- | --- | --- | --- |
| none | 19 to 20 | 23 to 25 | 900 | 1,025 |
| 100 | 74 to 80 | 87 to 93 | 5,503 | 10,539, most of them once on a connection |

An agent keeps the submissions of its last 2,000 ends in memory and on disk, except for jobs that succeeded on it alone. That is 10 MB at 100 variables, and about 250 MB if every one has the largest size.

## What is left

- If all the servers that kept a forgotten job's submission are lost, and a ninth is not, the job fails in place of its hold.
- The rules of holds and releases still name restores across the core: about 40 files do, where the aim was 10. The doubts about an end are now in `attempts/doubts.py`, and those about a release in `recovery/releases.py`.
  About ten other files read `Job.restored` for a rule of their own, and most of the rest have the word in a comment or a message.
