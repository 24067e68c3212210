# A store member never restarts from its own disk

## The problem

Raft assumes that a voter remembers. We reproduced what happens when one does not. With C paused, A
and B acknowledged 100 writes. All were killed, B got an older copy of its disk, and B and C were
started as plain etcd. In three runs they served 1, 1 and 2 of the 101 keys, with no error.

Nothing on a disk can show that it is old. So the rule is: trust a running process, never a disk.
`scheduler/store/member/rules.py` has the theory.

## With a quorum alive: join as a new learner

Every stop is treated as a rollback, since we cannot tell. The member is removed, added as a learner
with an empty folder, and promoted. This would make each restart of a replica a copy of the whole
store, so etcd runs detached and the next replica adopts it.

- **Wrong guess:** that a learner has caught up when it answers. The first join took 6.6 s. etcd
  sometimes loses the request in which it announces itself, and stays mute until that times out. It
  did so in 2 of 6 joins. We now read the learner's log from its disk, and promote on that: 0.2 to
  0.3 s (4673c90).
- A joining etcd asks any peer which identity goes with its address. A peer that lags would give it
  the old voter's. So each life gets an address of its own (`https://NONCE@host:port`). This was found
  by reasoning, and not seen in a run.

## With no quorum: found a new generation

The options, of which only the last was built:

| option | why not |
| --- | --- |
| Start as soon as a majority is back | It is the failing case above. |
| Wait for all, then start the old cluster with the best member first | Old disks have forgotten votes and hold old lists of members. Nothing makes the best one win. |
| `--force-new-cluster` on the best disk, and let the others join it | For a while, writes are acknowledged from one disk. |
| Copy the keys into an empty cluster | It needs a loading state that every client must be kept out of, and that must survive crashes. |
| **Wait for all, take a snapshot from the best disk, and restore it on each** | Chosen. All start as voters with all the data. The new cluster's id shuts out old disks. First start, recovery and restore are the same code. |

**The trap.** `--force-new-cluster` drops entries past the saved commit index, and etcd saves that
lazily. Without a remedy, 20 of 20 power cuts lost the last acknowledged write. So we copy the log
with every entry marked as committed (`wal.py`). An unacknowledged entry may then take effect, which
"unknown" allows. We did not want to parse etcd's files, but it offers no other way to learn how far
on a stopped member is.

**The price.** After a power cut, two machines of three do not come back by themselves. The third may
hold the only true copy, so an operator must say `hocket store recover`, and that counts as a restore.
The same goes for one member restarting while another is down. If most disks go back to the same old
state, nobody can tell, and only the agents' floors notice. (Later, an operator could
[vouch](vouching-for-disks.md) instead.)

## What the model found

`tests/store/model.py` runs the real rules against crashes between any two steps, and
rolls a minority of disks back and forth. Sixty seeds passed. Ten thousand did not (6093bef):

| members | runs that lost a write | why | remedy (532d64d) |
| --- | --- | --- | --- |
| 3 | 5 | A member founded alone and was rolled back. The others used a lower number. It was rolled forward, and outranked them. | Each pledge is saved, as in Paxos. |
| 5 | 14 | Two members rejoined at once, which left 3 voters. A write was on two disks, and both were rolled back. | One rejoins at a time. Adding the learner first is the lock, which [others may break](undoing-a-join.md). |

After that, 10,000 runs of each size lost nothing, and all healed. With the wait for everyone's
pledge taken out of the first version, 187 of 10,000 lost a write, so that step is needed.

With real etcd and real supervisors, 191 random kills with old and empty disks, many in the middle of
a join or a founding, lost none of 27,821 acknowledged writes.

Neither found this one, which came from reading the code again: a disk that was swapped while its
member was already waiting kept its old position. That lost a write in 1 of 8 tries. The disk is now
watched, and checked again after the seed is made (f8ba694).

## Speed

`bench/run store`, with all three members on one disk and 8 cores of a machine that was busy with
other work. Two runs of three rounds each, in seconds:

| size | rejoin, until it votes | cold start, first run | cold start, second run |
| --- | --- | --- | --- |
| 1 MB | 0.2 to 0.3 | 0.9 to 1.0 | 1.2 to 1.8 |
| 100 MB | 0.8 to 4.2 | 13.6 to 25.4 | 5.0 to 7.1 |
| 400 MB | 2.1 to 4.6 | 16.9 to 42.9 | 41.8 to 46.8 |

The spread is wide, and we have not measured on a quiet machine. A cold start copies the store
several times, which plain etcd does not. At 100 MB, 2 s went to making the seed, 1.5 s to sending
it, and 0.7 s to each of two unpackings in a row. Sending took 10 s at first, as a `FileResponse`.
