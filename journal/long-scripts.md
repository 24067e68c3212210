# Scripts of 1 MiB

## The problem

A script could have 65,536 letters, and NeMo RL's has 63,642. The state, the log and the history already kept each script once. But every server of a job was sent it, and so was everybody who polled the job.

## What was changed

Figures are from `bench/run long_scripts --servers 1024 --lab 15`, single runs on a busy machine, with text that hardly compresses.

| change | before | after |
| --- | --- | --- |
| Other servers than the first get an *outline*: the few words that agents search for. | 72 MB for a job of 1,024 servers and 65,000 letters, which would be 1,080 MB at 1 MiB | 6.3 MB at 1 MiB, of which 1 MB is the script |
| The submitter's checks parse only the first 128 KiB. | 11.8 s and 2.2 s for 1 MiB of shell code | 0.5 s and 0.4 s |
| A search for scripts' names starts only at a word's start. | over 15 s for one word of 1 MiB | 0.06 s |
| The search for NCCL's settings skips lines that name none. | 91 ms | 13 ms |

A status leaves a long script out, which also keeps the clients of 0.4 working. An array of 10,000 adds 1.08 MB to a snapshot, and eight elements on one server share one copy on its connection.

While one user sends different long scripts from four threads, that user gets 1.7 a second. Another's submissions take 40 ms, and 0.7 s at worst. With scripts of 1,000 letters they take 17 ms and 57 ms.

## Not chosen

- **Pieces in the log.** A script and its job fit etcd's 1.5 MiB, and pieces would need staging and clearing.
- **Compression.** It does little for the payloads that make scripts long, so every bound would stay.
- **A cache of the last 64 outlines.** A storm with more wide jobs than that would make each anew for every server, at 0.1 s. They are now kept beside the texts. The check of indexes took that for a divergence, until it was told of them.

## What stands in the way

- Each server of an array runs the script, so 10,000 servers need 10 GB between them. A relay gets it once. This was not measured at that size.
- An outline of 1 MiB takes a replica 0.1 to 0.2 s, once.
- An agent's messages have 256 KiB at most, so it cannot hand a longer submission back after a restore. Such a job runs on, but not again.

Reading this path showed that relays dropped the submission of any job whose spec was over 4 KB, so a restore could not make such a job whole. That is mended.
