# Snapshots that keep up, and a start in three processes

## The problem

At 100,000 servers with 200,000 waiting jobs, nothing started for 44 s after all replicas were killed. No snapshot was finished in eight minutes of load, and running replicas loaded a second state five times.
[The earlier page](starting-at-peak.md) had made each step cheaper. But the steps followed each other, mostly on one thread.

## Where a start's time went

The state is that of `bench/run peak`: 100,000 servers, 65,763 running jobs and 200,000 waiting ones, in 186 MB. These are processor seconds of each step alone.
**Every figure on this page is from a machine with a load of 30 to 60 on 32 threads.** Steps took up to twice as long there as in a quiet moment, so compare only those of one row.

| step | s |
| --- | --- |
| Python's start, and the cluster file | 0.9 |
| after a blackout, the store's seed: copy 0.6, replay and defragment 1.8, read back 1.7, unpack 0.6 | 4.9 |
| inflate the snapshot | 0.4 |
| load it: decode 0.7, intern 0.9, index jobs 1.3, index servers 0.8 | 4.2 |
| replay the tail that the flood of submissions had left | 6.3 |
| make the planner's views | 2.7 |
| the planner takes them in | 9.3 |
| after a blackout, mark all servers silent; hear them again | 3.5; 3.3 |
| a first digest; a snapshot's encoding; its compression | 3.3; 0.6; 0.7 |

**The limit** for a storm is about 3 s if the planner's decoding runs beside the replica's: Python's start, inflating, decoding, and a message for each server.

## What each change gained

*Alone* means one process. *Three* means three real replicas with their store and planners, and no agents.

| change | before | after | how measured |
| --- | --- | --- | --- |
| A process of its own makes the briefing, from the same snapshot. | not briefed 18 s after the start, twice | briefed at 10.0 to 11.2 s, and 10.4 to 10.5 | three, alternately |
| The planner is made while that process decodes, and interns by plain dictionaries. | 9.3 s | 7.2 | alone, once each, with others' changes between |
| Loading unpacks no waiting job's spec, and interns without checking again. | 4.2, 5.3, 4.5, 4.8 s | 3.5, 5.0, 4.0, 4.7 | alone, alternately |
| The collector does not walk what is loaded. | 0.6 s | 0 | alone |
| After a blackout, the snapshot is loaded from the replica's own disk while the store comes up. | first replica loaded at 9.3 and 9.9 s | 7.7 and 7.3 | three, alternately |
| The first replica to start does not wait for a leader that is starting. | 1.5 s | 0 | simulated |
| Chunks are inflated one at a time. | 150 MB more | | by their size |
| Up to 48 chunks are written at once. | none finished in 8 minutes, on separate machines | one every 10 to 30 s | the scene `maintenance` |
| A leader waits for a witness, and loads no second state. | at least 6 in 3 minutes | 0 | simulated, with slow peers |

Requests to a starting replica were answered or refused within 4.1 s in over ten starts of three replicas, and mostly within 1 s. For its first 5 s it hangs up on people, who then try another.

## The whole site

Single runs of `bench/run peak` under the profiler, as the changes landed. The site starved itself of cores, by 10 to 32% of the leader's time, and its saved store had a tail that takes 6 s to replay on a quiet machine.
The storm came about 25 s after the last server was up. Others' changes to the planner and to reports are in these too.

| source | threads | cold start: store up, loaded, elected, first start | storm: loaded, elected, first start |
| --- | --- | --- | --- |
| cfee612b | 16 | 13, 19, 29, **over 100** | not run |
| 0856802b | 16 | 23, 25, 36, **54** | 10, 52, **70** |
| 029e5e86 | 32 | 11, 12, 24, **44** | 8, 10, **19.5** |

The first starts count from the start of the processes, and the others from their first line of log, 1 to 3 s later. **The targets of 24 and 12 s were not met in these runs.**
In the last, the planner then stood idle for 4 to 13 s [waiting for news](bugs/planner-hears-of-returning-servers-slowly.md). That was mended afterwards, and not measured again here.

## Wrong guesses, and worse runs

- **That snapshots should come as soon as they could.** They then took 11 to 26% of a busy leader's thread, to save a replay of 2 s. One now waits until the tail has cost as much as the last did, and makes way for a rush.
- **That parallel writes cost only their bytes.** Each slow one polled the store for a new leader, and lost its connection. Handshakes took 9% of the thread.
- **That loading beside the store's start is free.** The supervisor shares the process. In one cold start of the whole site on 16 crowded threads, the store took 23 s where it had taken 12, and the state came **5 s later**.
  Loading now begins only after a lull, and rests whenever anything else works. So on a crowded machine it may not begin at all, and the replica that makes the seed gains little.
- **That the first digest could always wait.** See [the bug](bugs/no-snapshot-after-a-cold-start.md).

## Options that were not built

| option | why not |
| --- | --- |
| A forked child writes the snapshot. | Encoding changes every record's reference count, so the child would copy the whole heap of 800 MB. |
| A follower writes it. | Without snapshots and their handshakes the leader had 3,060 samples of a profile, and its followers 2,760 and 2,920. A wide start waits for the slowest of them. |
| Unchanged chunks are kept and used again. | By their bytes, about half are unchanged in a bulk scene. It needs chunk boundaries that survive when jobs leave. |
| The snapshot carries its digest, so that no first one is needed. | A record that went wrong as it was loaded would pass, and enter the next snapshot. |
| The snapshot carries its indexes. | Loading would take about 1.2 s. But a wrong index is mended by loading a snapshot, and each sample would have to copy them all. |
| Streaming views from the replica's own loading. | It hides the planner's intake, but leaves 2.7 s on the thread that must also replay. |
| Other settings of zlib. | None was quicker, or smaller, than level 1. |

## What a void costs

One run of three replicas with the full state and no agents. The sender was refused after 0.11 s. Another user's acknowledgements paused for 0.19 s, and reads at the other replicas took 0.1 s at most.
The former leader was away for 20 s: 6 to load, and 14 to replay a long tail. It reached 1,460 MiB, against 820 for the others, since its old state stays until the next full collection.

## What stands in the way

- **The briefing** is about 5 s on each side, in flat profiles. A storm's first start cannot come before it ends, at about 10 s.
- **Loading** is 3.5 s of one thread, and as flat.
- **After a blackout** the store copies one disk over the others, which takes 4 to 6 s. Every server is then marked silent before anything starts, and heard again, at 35 µs each way. Half of that is billing.
- **For about a minute after a cold start** there is no fresh snapshot, since a digest and a snapshot would slow the servers' return. A storm in that minute replays it.
