# Shims agree by gossip

**The problem.** No trainer may be signalled until every server is held, also at a time limit or a shutdown with no scheduler. Each
shim called every other, which for 16,384 servers is 268 million TLS handshakes for each word.

| option | connections of a shim | why not |
| --- | --- | --- |
| Only through the scheduler | 0 | A time limit must work without it. It remains the way past a blocked port. |
| A tree | 17 | A task that finishes early, or a silent server, cuts off all below it. Mending that needs a second protocol. |
| Gossip of sets of ranks | 14 out, and as many in | Chosen. |

Only the last was built. The sets merge by union, so lost, repeated and late messages need no rule. In a model in which news only
flows from the caller, all agree after 2 rounds for 2 servers, 10 for 64, 16 for 1,024 and 22 for 16,384. With a tenth of 500 servers
silent, or nine tenths gone, the rest hear of each other within 20. A message is at most 12 KiB at that size. The widest real job had 20 servers.

These are three runs of each in a lab, one version after the other, on 32 cores with a load of about 150. They are only rough.

| seconds | before | now |
| --- | --- | --- |
| a stop, on 1 server | 0.20 to 0.27 | 0.11 to 0.12 |
| a stop, on 20 | 0.73 to 0.91 | 0.83 to 1.77 |
| from a cancellation that only one of 20 agents hears, until all have saved | 0.97 to 1.09 | 0.48 to 0.53 |

A stop on 20 servers may be slower because it is now proposed first, and then agreed again.

## Which rank failed first

A failure was dated by its own server's clock, so a wrong clock blamed the wrong rank. Correcting it by the agent's replica would let
one replica's wrong clock mislead many jobs. Gossip at the failure comes too late, since the first shim to fail leaves after one round.
So each shim measures its clock against its parent's in a tree, as it begins and every 10 minutes. A hole in that tree costs only
accuracy. The server's own clock is kept unless it differs by more than the error of the measurement. A failure before the first
measurement is still dated by its own server.

A shim that ends badly also reports which of its neighbours did not answer, in `Exit.unreached`. That tells a server that was cut off
from one whose agent was merely away.
