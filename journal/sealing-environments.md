# Sealing submitters' environments

## The problem

A job carries its submitter's whole environment, tokens included. That lay in the clear in the log, in snapshots and in every backup,
and backups are the files that a site copies furthest.

## Where the key comes from

All replicas need one key, a restore must find it, and an upgraded site should have no new step.

| option | verdict |
| --- | --- |
| A new file, made by `hocket init` | Not built. An upgraded site would have to make it and copy it to each replica, and would seal nothing until then. |
| The first leader draws one and tells the others | Not built. It would lie in the data folders, which a restore replaces, so losing those would lose every queued job. |
| Derive it from a replica's private key | Not built. Those differ, and change with each renewal. |
| Derive it from the authority's key | Not built. No running part has that, on purpose. |
| **Derive it from `credentials/tokens.key`, by HKDF** | Chosen. Every release has made that file and copied it to each replica, and `hocket issue` never changes it. |

Any other `credentials/*.key` opens what it once sealed. Without that, a site that put its old key back would lose the jobs that it had taken meanwhile.

## The cipher

AES-SIV is deterministic, so a sweep still shares its pieces, and the state machine stays pure. A piece's digest is now that of the sealed bytes:
one of the clear text would have let a reader of a backup test guesses. Equal pieces of two users look equal, which tells nothing of their contents.

## Without the key

The state machine has no key, and replicas may differ.

| option | verdict |
| --- | --- |
| The replica that cannot open a launch asks for a hold | Not built. The job would first be placed, and might stop others for nothing. |
| The log lists the keys that are lacking | Not built. One submission through a misconfigured replica would make all the others unready. |
| **The log lists the leader's keys** | Chosen. A job that needs another is held, and is queued when that is back. A follower that lacks one takes no agents. |

## Costs

Microseconds of one core, the best of five, in three alternating runs on a busy machine. Before is release 0.4. A launch includes its ticket.

| variables | to split a submission, before | now | to make a launch, before | now |
| --- | --- | --- | --- | --- |
| none | 3.5 to 5.4 | 3.2 to 4.8 | 17 to 22 | 20 to 22 |
| 100 | 46 to 51 | 65 to 74 | 42 to 53 | 70 to 79 |
| 2,000 | 620 to 830 | 780 to 940 | 530 to 610 | 680 to 810 |

That is 1% of a replica's thread at 500 submissions a second. A cache of opened pieces would save 30 µs a launch, and keep secrets in memory past their jobs, so there is none.

## What it uncovered

The leader's one new entry moved a test's snapshot to just after a value had been changed in place, and the snapshot took the wrong value. Digests hash only the records that were
replaced, so that could always have happened until the next full pass, and would have spread to every replica that started later. A snapshot's records are now hashed anew before it is published.

Environments from before the upgrade were at first left in the clear. They are [now sealed](bugs/old-environments-stay-in-the-clear.md) as the state is opened.
