# Where a cold start's time goes

**The problem.** On a starved machine, the fault run's cluster that trusts its disks ran no new job for up to 28 s after a blackout with a bad disk. It has 15 s.

**A wrong guess.** We had blamed the copying of one disk over the others. For a small store that is the least part. In processor seconds, on the member that makes the seed:

| step | 9 MB, 15,000 etcd entries | 103 MB, 4,500 entries |
| --- | --- | --- |
| verify etcd's log, and copy it (Python) | 1.6 | 0.7 |
| replay it, defragment and save the seed | 1.0 | 3.2 |
| read the seed back with a second etcd | 1.0 | 2.4 |
| unpack it | 0.1 | 0.6 |

Every read goes through etcd's log too, so it has many more entries than Hocket's. And none of this began until missing replicas had been given their 4 s.

**The roofline.** Reading 108 MB, taking its CRC and SHA-256 and writing it once takes 0.26 processor seconds.

## What was tried

Each row adds to those above it. The figures are processor seconds for those four steps, from two or three runs on a busy machine.

| change | 9 MB | 103 MB |
| --- | --- | --- |
| none | 3.5 to 3.6 | 7.2 to 7.6 |
| match the log's records by regular expressions, and decode only guards that name the head | 2.2 to 2.5 | 6.6 to 7.0 |
| read 4,096 keys at a time, not 512 | 1.9 to 2.2 | 7.7 to 7.9 (worse) |
| take the database file as the seed, with no `snapshot save` | 1.8 to 2.0 | 6.1 to 6.4 |
| rename that file, and size each read by its bytes | 1.9 to 2.2 | 4.8 to 5.0 |

The last row alternated with the old code, which then took 3.1 to 3.6 and 6.4 to 6.7. Besides, the furthest member now makes its seed while the missing replicas are awaited. A small store's seed was then
ready 0.2 to 0.4 s after the members had agreed.

That is still 19 times the roofline. Most of the rest is etcd, which handles the data five times. Two ways to cut it were not built:

- Reading the seed with our own code would save the second etcd, but no longer prove that etcd can read what replaces every disk.
- Starting trusted disks as they are would save only the last unpacking, since each would need the same check before it votes.

## In the fault run

`bench/run faults --part 9 --seed 140578`, old and new side by side on four cores of a machine with a load above 100, once. Seconds until a new job ran:

| | blackout | reboot | damaged database | damaged log | read-only disk |
| --- | --- | --- | --- | --- | --- |
| before | 7.5, 7.4 | 7.0, 8.9 | 26.0 | 22.8 | 27.5 |
| after | 5.2, 6.1 | 3.8, 8.2 | 13.9 | **16.3** | 10.9 |

So one deadline was still missed, on under half the cores that a cluster needs. There the follower took 6 s to fetch and unpack the seed, and we did not find out why.
