# A restore loses nothing that a server knows

**The problem.** Independent tests of the operator's tools lost jobs in six ways after a restore, and in three a release then ran a finished job again.
All had one of three causes: an end was kept carelessly, a server was asked only once, or a restored job had rules of its own.

## Keeping ends

| option | verdict |
| --- | --- |
| Rename the task's record | Not built. It is large, its last line is not synced, and it lacks the position by which pages are told. |
| One database for all ends | Not built. One damaged page could cost them all, and the folder must survive being emptied under a running agent. |
| Keep an end until a backup cannot need it | Not built. Nobody knows which backups an operator still has. |
| **A synced file for each, for 30 days** | Chosen. It costs two syncs a task, in a thread, after the slots are free. A server keeps at most 50,000 or 256 MiB, in memory too. |

An agent used to keep "lost" in place of an end that the log might not have heard. It now keeps the end, marked as unconfirmed, and the log judges it.
The log had a second such guess, for ends that nobody had heard before a reboot. Both are now one fact, `may_be_fenced`, which only delays the end.

## Asking until all is told

One field said both that releases wait for a server, and that it has something to tell. A fence cleared it. It now clears only `Gap.is_awaited`.
A fenced server that begins to tell is awaited again until its last page, so its tickets take the ordinary path.

| a late ticket's job is | then |
| --- | --- |
| unknown, or held | It comes back. If the fence had ended this very attempt, and no task was stopped for that, it is adopted again, and pays what it cost beyond the guess. A first form took the guess back, and the simulation saw booked usage fall. |
| released | Nothing changes, since its attempts are numbered above any ticket's. The late attempt goes uncharged. |
| finished, or in the history | Nothing changes. The log now remembers every number that it has made from a ticket, at a bit each. |

For a lacking key, keeping the server unregistered was rejected: a key that is lost for good would stop the site, and an override would run jobs twice.
An agent names each task beside its ticket. So the server registers, just those jobs cannot be released, and it is asked again when the key is there.

## One rule for endings

`doubts.in_place_of` had five cases and three kinds of hold. Now `ending` decides as for any job, and `must_wait` says whether a later attempt may exist.
A set follows a restored part by `_call_back`, as it follows any other.

- **Not changed:** a job that would be restarted or requeued is still held for an operator. Its next attempt may have run on a server whose disk is gone.
- **A wrong guess.** The first form failed a script whose own exit was lost, though that exit may have asked for a requeue. Two old tests caught it. An end that rests on a lost exit is unknown, and is held.
- **The cost.** A job that crashed as a person requeued it, and whose next attempt ran on a disk that is gone, now fails. It used to be held.
- **Found by the runbook's own test.** A gang that had succeeded was failed for good by the fence of one of its servers. It now waits for that server.
- **Found by random restores.** At first an attempt was judged again only if all its servers had been fenced. In 45 of 600 histories a gang that had ended stayed held, and its release would have run it again. A held job now keeps the ends that it was told (`Recovered.told`).

`test_random_restores.py` plays those histories, with fences, returns and a late key in any order. In 6,000 no task started or was ended, and every job came back as it was, but for the case below.

## What is left

A job that was running in the backup, and may not run again, fails when its server is fenced, as it would with no restore. If it had in fact succeeded, the late ticket cannot change that, since its dependents and the history have acted on the failure.
Holding it instead was not built: a release would run again a job that never allowed that.
