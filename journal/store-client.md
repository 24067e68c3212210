# The store's client

## The problem

A member can be paused, cut off, full, or behind. etcd 3.4 has known bugs in reads after a pause. A
replica must leave a bad member quickly, and never believe a stale answer.

## Choices

Only the chosen side of each was built.

**JSON over aiohttp, not gRPC.** The leader writes a few large batches, one at a time, so the cost of
a request hardly matters. It saves a large dependency and generated code.

**Every trusted read is a write.** A transaction goes through etcd's own log if *either* branch has a
write in it. We put the deletion of a key that never exists in the branch for failure. That works in
a full store too, where a put would not.

**No watches.** One was written (5914c41), and removed unused: followers get entries from the leader.

**A deadline that adapts.** It starts at 0.5 s, to leave a paused member. A fixed 0.5 s would never
finish on a disk that takes that long to sync, so it grows by a quarter with each silence, up to 8 s.
A long outage would then leave it at 8 s just when speed matters, so members that know of no leader
are asked to refuse at once. With each member paused in turn, the longest wait for the next write was
1.2 to 2.2 s in 26 rounds of 27, and 3.2 s in one, on a busy machine.

**"No space" is not a refusal.** etcd checks its quota again as it applies a write, carries the write
out, and then reports the error. So `StoreFull` is a kind of `OutcomeUnknown`.

**A restore must not meet a replica's memory.** A replica that remembers more than the store could
extend the wrong history. Each transaction is also guarded on the time of the last restore. We first
used the generation's number for that stamp. It can run ahead of the clock, and fresh submission keys
were then refused as older than the restore. It is the true time now. An independent check then
restored under a clock that was a day ahead, and every dated key was refused for that day. A restore
now stops if the replicas' clocks disagree. If all are wrong together, it still cannot tell.

## A full store

We expected etcd's count of bytes in use to say when defragmenting would help. It did not: a store
that takes no writes does not update the count, and the test waited 90 s for nothing. While the alarm
is on, the supervisor now compacts and defragments regardless, for a tenth of the time at most.

With all three disks filled to the last byte, a submission was answered "unknown" and the members
stopped. When space was freed they came back by themselves, with that job queued once.

## Versions

3.5.0 to 3.5.2 lose writes in a crash. etcd's changelog also has a durability bug of lone members,
fixed in 3.4.21 and 3.5.5, and a trial site has a lone member, so we refuse those too. Only 3.4.23
has been tested.
