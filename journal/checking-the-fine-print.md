# Checking the fine print

The fault runs had a checker for each of P1 to P12, and none for five smaller promises.

| promise | what tested it before |
| --- | --- |
| The key of a forgotten job is refused | the pure state machine, with no snapshot, store or failover in between |
| Users touch only what is theirs | the API, on a healthy cluster |
| A server whose agent answers is not fenced | the command line, on a healthy cluster |
| A full store answers reads | the API, over a store in memory that only pretended to be full |
| Every request is answered in 5 s | nothing |

The load could not show these. Its clients are operators, and they leave a slow replica after a
second or so. So *challenges* now run beside it: one try at one replica, with 15 s of patience, and
some from an ordinary user. Four schedules aim at the corners.

## What it found

**A live server could be fenced.** The replica that was asked probed the agent through the agent's
own replica, and took half a second of silence as proof. With the link between the two replicas
cut, both tries of `live-fence` went through. A job there could then have run twice. Now only the
agent's own replica may conclude anything from silence. Any other answers `unavailable`, and the
client moves on to the next. If that replica is dead, the log soon shows its servers as silent,
and then any replica may fence them.

**An answer could take 9 s.** A cancellation, like most changes, reads and then writes, and each
step had 4.5 s of its own. `slow-read` holds the read for 2.5 s and loses the write: 7 answers in
three tries came after 7.0 s. The whole request now has one deadline, of 4.75 s.

After both fixes, three tries each of `live-fence`, `slow-read` and `reads-when-full` showed no
violation. Keys, permissions and reads of a full store held from the start.

Then every schedule but 16 was played at 44cda09, on three cores: 113 faults, 3,151 acknowledged
jobs, and no violation. That run was made by the author of the fixes, and is no independent check.

## Mistakes in the test

- The first schedule for the 5 s let the store run for 50 ms in every 3 s. It never caught the bug:
  the slowest answer from a running replica took 4.6 s.
- The first `reads-when-full` trusted etcd's word that it was full. But that counts garbage, and once
  the supervisors had tidied up, the store took writes again and the checker blamed the replicas.
  It is now filled until tidying no longer helps.

Forgetting a job takes 7 days, so `expired-keys` has a cluster of its own that forgets in 8 s. That
leaves the other clusters, and their checks of P1 and P9, as they were.
