# Hearing of finished jobs

A lab that comes from Slurm mails, bills and posts from a command that hears of each finished job. Hocket had only `afternotok`.
It must hear of each at least once, whoever leads, and a bad command must harm nothing.

| design | why not |
| --- | --- |
| The leader runs it as it applies the end | A job that ends as the leader dies is never told |
| A queue of untold jobs in the state | A broken command fills the replicas' memory, or the queue drops jobs |
| Jobs stay in the state until told | A broken command stops the history, and then submissions |
| **A serial of the history, in the ledger** | Built. A backlog can last a year and costs one number |

Only the last was built. A job is told within about a second, from the state, and from the disk if it has moved there.

- **One job for each run.** Many lines for each run would be quicker, but a script that reads one line would drop the rest, and exit with 0.
- **A bare serial is not enough.** One job whose name breaks the script would stop everyone's mail. So up to 512 failed serials are kept
  and tried in turn, 64 every 30 s. Beyond that, later jobs wait, which also bounds what a wholly broken command is sent.
  A user who can break the command 512 times can so delay others, until it is mended.
- **A round waits for its last run,** so one that hangs delays later jobs by a minute. Setting such a run aside early would show a merely
  slow command as failing, unless the ledger also listed the runs under way. That was not built.
- **Each change names its round,** since a former leader's proposal is passed on to the next.
- **The command's output stays in the leader's log.** Any user can read the cluster's view, and the output may be about another's job.
- **Taking the command away** on every replica drops the backlog, with a line in the log. Keeping it would mail a year's jobs to
  whoever names a command later. While only some replicas lack it, or one is down, nothing is dropped.

## Starting the command

uvloop starts a process by `fork`. In a process of 1 GB that took 2.6 ms of the thread, and `subprocess.Popen`, which uses `vfork`, took 0.5
(ten starts of each, at a load of 50). So all of a site's programs are now started that way.
An independent check found that `Popen` reads every exit as 0 if SIGCHLD is inherited as ignored, so that is now undone first.

## Under faults

On a real lab, 1,287 jobs finished while the leader was killed four times and paused twice, and all replicas were killed twice. The command
failed one run in twenty. It heard of every job, in 1,366 successful runs. That was one run by hand. The fault run checks it too.
