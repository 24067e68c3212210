# One guarded write for the log and the election

## The problem

etcd 3.4 has known bugs in leases, in watches, and in reads after a pause. A leader can be paused at
any instruction, and a commit can land after its timeout. A failover must take under 3 s.

## Options

Only the chosen one of each pair was built. The others were dropped on the argument given.

**Who leads.** An etcd lease and a leader key, or an entry in the log itself. With a lease there are
two facts to keep in step: who holds the key, and who has read the whole log. With the log there is
one. A candidate writes entry n + 1 with a higher epoch, guarded on the head being n. It cannot win
without being up to date. The price is an empty entry four times a second from an idle leader.

**What the log holds.** Results that the leader worked out beforehand, or commands that every
replica judges. Results need a second, speculative state on the leader, to be thrown away when a
commit fails. Commands need none, and a follower can answer its client from its own state, so no
reply has to travel back. The price: refused submissions take room in the log, and all replicas must
run versions that judge alike.

**Writes caught by a failover.** Answer "unknown", or send them again. Sending again is safe for a
submission, which has a key, but not for "drain" followed by "undrain". So a forwarded command names
its epoch. Once the next epoch is in the log without it, it can never be committed, and goes to the
new leader. The one exception is a replica that jumps ahead by loading a snapshot. It cannot see what
it skipped, so it says "unknown".

**Reads.** Ask the leader, or ask the store for the head. Asking the store needs no leader, so reads
go on through a failover, and through a full store.

**Gaps.** A follower that missed an entry at first dropped all later ones until its next poll of the
store, 0.4 s on. Under load, the entries that came during that reading made a new gap. In simulation
(500 commands a second, a cut of 50 ms, 30 seeds) it stayed behind for a median of 0.56 s, and 1.49 s
at worst. Now it reads at once, and keeps what comes meanwhile: 0.025 s, and 0.035 s at worst.

## Numbers

Three replicas and three members on one machine, TLS and fsync on, 8 cores that were busy with other
work. One client, three rounds. Latencies are medians of 100.

| | round 1 | 2 | 3 |
| --- | --- | --- | --- |
| submit on the leader, ms | 7.9 | 10.6 | 8.6 |
| submit on a follower, ms | 8.8 | 9.6 | 9.8 |
| status on a follower, ms | 6.1 | 7.5 | 8.1 |
| slowest submit, leader killed, s | 1.58 | 1.59 | 1.62 |
| the same, with its member, s | 1.41 | 1.62 | 1.65 |
| leader paused, s | 1.48 | 1.47 | 1.91 |
| leader stopped by SIGTERM, s | 0.05 | 0.04 | 0.13 |

Forwarding costs about a millisecond. A failover costs the 1.5 s election timeout and little more. A
leader that is told to stop hands over first, so a rolling restart does not wait for it. The timeout
could be shorter, but a leader that is merely busy would then be deposed.
