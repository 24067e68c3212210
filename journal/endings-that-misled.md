# Endings that misled

A reading of the store, the state machine, the agent and the client, in search of wrong answers,
found three. All were about how a job ends. Each got a test that failed before its fix.

**A shutdown could make a job succeed.** The agent stopped a job by sending SIGTERM to its keeper. A
server that shuts down sends the same signal. A well-made job then saves a checkpoint and exits with
0, which was reported as success, so a half-trained job was never restarted. The agent's stop is now
another signal, and SIGTERM ends the job as `lost`. Calling every stop a loss would have been one
line shorter, but would hide the real exit of a job that was cancelled.

**A time limit could cause a restart.** Each server counts the limit from its own start. The first
to reach it warns its processes, and reports only after their grace. Meanwhile a peer that began a
little later loses its connection and exits with 1. That was the first failure, so the job was
blamed for a crash, and ran again. A later report of the time limit now takes the blame, if the first
failure came after the limit. Without that condition, a real crash would lose its restart whenever
another rank was cut off and ran on to its limit.

**Following a log gave up too soon.** The client could not tell a silent server from a scheduler
that was away. If the job had ended or restarted meanwhile, it stopped with an error or skipped the
rest of that attempt's output, though the log could be read. It now tries once more. A log that is
really lost takes one more timeout to give up.

## Logs that misled

An independent check then found four wrong answers from `hocket logs`, none with a word of warning.

- `--tail` read one page, and pages end where segments do. Asked for 5,000 lines it gave 1,311, and
  asked for 10 it gave 696. It now reads twice as far back until it has enough, and prints the very
  pages that it counted, since a second reading would find a longer log.
- A log of 80 MB began in the middle of line 167,773, because the oldest segment had been dropped.
  Every jump in the offsets is now noted, with its size.
- Without `--follow` it read until a page was empty, which for a job that prints every millisecond
  had not happened after 20 s. It now stops at the size that the first page reported.
- A log that was wiped or pruned read as an empty one. The agent now says when it has no such folder.
  But neither has a rank that never started, and the scheduler keeps only a count of the ranks that
  did, for the latest attempt. So it is an error if all had started and this one has ended, and an
  empty log if none had. Otherwise the page is marked as missing, and the command notes that.

## Seen and left

- An operator's change has no key. If a paused replica holds the first try of a `drain`, and the
  client's second try succeeds elsewhere, the first may still land later, after an `undrain`.
- A replica that has loaded a snapshot lists a job that was queued for a restart by its number, and
  the others list it last. The planner's order does not depend on this.
