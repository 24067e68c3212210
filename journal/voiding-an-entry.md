# Voiding an entry that raises

## The problem

Three rounds of testing each found a valid request that halted every replica, and again after each restart. Each was mended for its instance. `apply` changes dozens of indexes in place, so it cannot be undone.
The log can say instead that an entry does not count. But an entry that somebody has acknowledged must never be voided, and a raise on one replica proves nothing about another.
Memory can be bad or short, and a state that was just loaded can have other indexes than one that has lived for a week.

## Who may void

| rule | verdict |
| --- | --- |
| A replica that raises twice, the second time on a fresh state. A prototype did this. | Unsafe. After a restart of all replicas, each is fresh, and the last entry may have been acknowledged. |
| Also ask the replicas in reach whether they have applied it. | Unsafe. One that is cut off from them still reads the store and answers its client. One that has restarted has forgotten. |
| Ask all replicas. | Still forgets across a restart, and nothing can be voided while one is down. |
| A standing list of replicas that may apply entries unasked. | Safe, but one that died in the last seconds blocks the void for good. |
| Only the entry's leader voids, and a follower that tires of waiting first forbids that. | Safe, but a leader that stalls for a second then halts the site. |
| **A list in the store of the processes that may have applied the last entry.** | Kept. A follower that tries the entry and fails leaves the list again, so a slow leader only costs time. |

Only the first and the last were built. The others were ruled out on paper.

## The argument

The append makes its leader's process the only *applier*. Any other process applies the entry only after an applier has said that it succeeded, after a later entry that does not void it, or after joining the list.
A process leaves the list only if the entry raised there, and it then applies nothing more. The void is the write by which the last applier leaves, guarded on the list.

So the first process to apply an entry with success is on the list, and stays there whether it lives or dies. The entry is never voided. Everything that a client, an agent or a disk is told comes from such a process.
No clock has a part in this, and a lost message only costs time. A full store refuses the join, so the list is then deleted, and an entry with no list stands.

The leader needs no second try before it voids, since safety does not depend on the raise being certain. A raise by chance then bars an innocent source for ten minutes. In return, the followers never touch the entry.

The list's writes are not guarded on the head. A member's disk check takes any logged write whose guard on the head still holds for a lost append, and would have called a sound disk damaged.

## Barring the source

In the prototype, a server whose report raised caused 47 voids in 30 s, because no two reports are equal. So a bar is on a kind of command about one job, server or request.
A second void from one user widens it to all that user's commands of the kind. Bars are in the state, and the state machine enforces them. That covers retries that are already on their way, and gives the sender an outright refusal.

A first version set a barred server aside only when its next report was refused. A bystander's job was placed there in between, and stayed starting. The void itself now does it.

## An applier that dies

At first a leader that died between its append and its void stayed on the list, and the replicas halted.

| what could show that it applied nothing | verdict |
| --- | --- |
| It tells the others when the entry raises. | It may die before that, or of that very entry. |
| It writes a note to its disk when the entry raises. | Likewise. The lack of a note must be the proof, so it is success that must be noted. |
| It notes each success on its disk. | A hung disk would stop the replica's thread, and a disk can come back in an older version, which would be a false proof. |
| **It notes each success in shared memory, before anything comes of it.** | Kept. That *memo* costs one store of 16 bytes, outlasts the process, and is gone with the machine. |

Each name on the list begins with its memo's. A lock gives the memo to one process at a time, so the next process knows that the last is dead. If the memo is behind the entry, it takes the other's place on the list, tries the entry, and leaves.
It has a name of its own, since a write of the dead one's may still be on its way, and must fail its guard.

### A dead machine

Take two runs that are alike until the leader has appended an entry, which raises on every other replica. In the first it raises on the leader too. In the second the leader's state differs, so it applies the entry and answers a client.
In both, the leader's machine then dies before anything more has left it for the store or a replica. All that survives is the same in both. Voiding would lose an acknowledged entry in the second, so nobody may void in the first.

The only way out is that no second run exists: whoever applies an entry first must tell nobody anything until another machine or its own disk has that news. That adds a round trip or a flush to every entry,
during which the replica may neither answer a read nor send an order. It would guard only against a bug and a machine's death within the same few milliseconds, or while that machine cannot reach the store. It was not built.

## Work that no command asked for

Each entry first rings alarms, books late ends and so on. A raise there halted the replicas, since an empty entry could not be voided and there was nothing to bar.

Each such *chore* now says what it is about before it begins. Any entry can be voided, also an election without commands, and a void itself does no chores. A barred chore stays due, and so is done once a release has mended the bug.

- **Blame is as narrow as the work.** An alarm, an eviction and a follow-up are one job's, and a late booking is one server's. A second void bars that kind for the user, so an array costs two voids.
- **What follows from several chores is blamed on them all,** or on their kinds if they are over 16. Settling claims and sets after each chore would name the culprit, but would make a set's work grow with the square of its parts.
- **Barred work is not due,** or the leader would append entries without a pause for ten minutes.
- **A raise with nothing to bar is not voided.** It would only come again, and each void costs a reload.
- A void that let no time pass was tried first. The log then lost the time since the entry before.

A follower now holds an empty entry too until it has the leader's word, and joins the list if that does not come. While a user's chores are barred, each entry passes over those that are due.

## What it costs

- Each append writes one more small key. The leader tells the followers after it has applied an entry, and no longer before, so their answers wait for both. Neither was measured at scale.
- One void is one election, and the former leader reads its state afresh. In three runs with three real replicas and two servers, on a busy machine, the sender was refused after 30 to 40 ms.
  Another user's next job was acknowledged after 70 to 110 ms, and had run after 0.31 to 0.35 s.
- At 100,000 servers there is only **an estimate**, from `bench/run peak`'s figures. Starts pause for about a second: up to half a second until a follower reads the store, and 0.4 to 0.7 s for a failover.
  The former leader is away for about as long as a start takes, 24 to 35 s. The prototype would have stopped all replicas for that long.
  [It was measured later](snapshots-that-keep-up.md#what-a-void-costs), with no agents: a pause of 0.19 s, and 20 s away.

## What is left

- If an applier's whole machine goes down before it has left the list, the replicas halt. [No protocol can avoid that](#a-dead-machine) without slowing every entry.
- So does a raise in the commands of an election, which are a site's first entries and a restore, or in the few lines that count an entry's time.
- No start or end on a barred server is noticed until the bar ends. If one wide job makes each of its servers' reports raise, each costs a void.

## Tests

`tests/scheduler/replication/test_voiding.py` plants a bug in each kind of command, and forces the cases that the unsafe rules get wrong. `bench/run simulation --voids` adds random faults, with a bug that shows on only some replicas.
Both fail if a follower may apply an entry without joining the list. `tests/end_to_end/test_voids.py` has real processes and etcd. `tests/scheduler/core/test_chores.py` plants a bug in each kind of a job's chore.
