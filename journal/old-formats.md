# Old formats in one folder

Fifty lines in fourteen files asked which release had written an entry. They could not simply go. The log holds requests, so an old log under new rules may restart a job whose
user was told that it had failed. It may also forget a finished job at another moment, accept a submission that was refused, and shift every later job's number.

## The entries after the last snapshot

| option | verdict |
| --- | --- |
| Have the old release write a snapshot before the upgrade | It has no such command, and its backups all have entries. |
| Today's rules | Wrong whenever the order of exits mattered, and for every stop, which is now only proposed. |
| A frozen copy of the old state machine | Exact, but up to 5,700 lines, which share `JobSpec` and `Cluster` with code that goes on changing. Not built. |
| A table of old handlers for whole commands | Most differences lie deep below `Reported`, so this is the frozen copy again. |
| Today's machine, with the changed functions replaced for old entries | **Chosen.** Format 5 replaces 7 functions, and format 1 another 26. |

The price is that whoever changes a rule must keep its old version, and only tests tell them so.

An attempt may be half over when the old entries end. I first planned a hand-over at the first new entry, but a backup or a snapshot may come before that. So the
old rules keep the attempt valid for today's after each step, and put their own notes in a subclass, which a snapshot does not bring back.

## The check

`bench/run upgrade` has each old release write random logs of 1,000 entries, with every answer and a snapshot after every 40. Today's replay, from the beginning and from each
snapshot, must give the same answers and, field by field, the next snapshot as migrated. At first 19 of 20 logs failed once stale fields were left out, because the migration dropped the notes. It also showed that format 1
kept no time for a crash beside a silent server. After that 360 of 360 new logs passed.

Not compared: exits, which old snapshots lack, and the words of a remembered answer. A retry of a requeue across the upgrade gets today's sentence. Both sides pass through the same migration, so that is checked
by the stored backups and by `bench/run upgrade_site`.

That upgrades a real lab with finished, running, queued and held jobs, and restores a backup of each release. No job was lost or run twice. Submissions were refused for 8.2 s from format 5 and 8.3 s from format 1, and for 2.9 s from format 5 with one replica
at a time. Each is one run, so the runbook keeps to the plainer way. At 331622c2, with a load of 98 to 120, one more run had no wrong job, and refused submissions for 11.9 s.

With 140,000 jobs and 100,000 servers, the snapshot of format 5 loads in 4.0 s, against 3.3 s in its own release. Its 300,000 entries replay in 13.4 s, against 14.8 s (one run each).

The store's own files still know that format 1 had no checksums or marks, since the store may not import the scheduler.

## Gangs that are half ended

Random logs showed that old entries replay alike, but not that the next exit then leads to a sound end. So we ended a gang
of two with 4,714 pairs of exits, upgrading between the two, and required the state and restarts that one release or the
other gives alone. Dozens of kinds of pair failed, for three reasons:

- The exit made up for a snapshot was a clean one unless the server was fenced or had an exit code. So a `--requeue`
  script whose server had shut down took the blame for its next crash, and lost its restart.
- That clean exit also made an unfinished script count as finished, so that during a stop it could succeed half done.
- A migrated failure is a stop order, and any order kept a save at the time limit from counting as one.

None fails now. The migration reads the old reason's words, which are frozen, since nothing else records a lost step.
A crash keeps the reason that its user was told, because the made-up row lacks its detail.

## Backups

A backup was a copy of etcd's database, entries included. Asking the leader for a snapshot would need a leader, and a move of the replicas takes its backup with none. So the command replays its copy, and puts a snapshot in place of the log.
It keeps one empty entry, against which the store checks its head. At the size above that takes 26 s, where the copy alone took 0.9 s.

Most of that was starting an `etcdctl` for each of 500 chunks. With ten chunks in a transaction, making the snapshot takes
12.8 to 14.4 s, against 21.1 to 24.0 s (three alternating runs on a busy machine, without the copy and the checks).
Loading takes 3 to 4 s of it, and the 50 transactions 8 s. A client for the lone etcd's socket could save most of those.

## etcd

Only 3.4.23 had run. The store's tests pass unchanged on Debian's 3.5.16 and 3.5.30. No build of 3.6 or 3.7 was at hand, and 3.7 lacks an option that we pass, so they are refused.
