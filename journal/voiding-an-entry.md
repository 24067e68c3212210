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

## What it costs

- Each append writes one more small key. The leader tells the followers after it has applied an entry, and no longer before, so their answers wait for both. Neither was measured at scale.
- One void is one election, and the former leader reads its state afresh. In three runs with three real replicas and two servers, on a busy machine, the sender was refused after 30 to 40 ms.
  Another user's next job was acknowledged after 70 to 110 ms, and had run after 0.31 to 0.35 s.
- At 100,000 servers there is only **an estimate**, from `bench/run peak`'s figures. Starts pause for about a second: up to half a second until a follower reads the store, and 0.4 to 0.7 s for a failover.
  The former leader is away for about as long as a start takes, 24 to 35 s. The prototype would have stopped all replicas for that long.
  [It was measured later](snapshots-that-keep-up.md#what-a-void-costs), with no agents: a pause of 0.19 s, and 20 s away.

## What is left

- A leader that dies between its append and its void stays on the list, and so does a follower that dies as it tries the entry. The replicas then halt, as they did before, since that process may have answered.
- A raise for which no command is to blame, as when an alarm rings, halts the replicas. So does one in an election's entry.
- No start or end on a barred server is noticed until the bar ends. If one wide job makes each of its servers' reports raise, each costs a void.

## Tests

`tests/scheduler/replication/test_voiding.py` plants a bug in each kind of command, and forces the cases that the unsafe rules get wrong. `bench/run simulation --voids` adds random faults, with a bug that shows on only some replicas.
Both fail if a follower may apply an entry without joining the list. `tests/end_to_end/test_voids.py` has real processes and etcd.
