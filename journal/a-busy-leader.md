# A busy leader

At 100,000 servers, 39 of 45 elections had no fault behind them, and bystanders waited up to 9 s. The targets were no such election, and 250 ms for the slowest 1%.
**The first was met in every run but one, which was starved of cores. The second was not met.** All figures are of a shared machine, on which a leader waited for a core 10 to 40% of the time. They are single runs unless a row has three.

## Telling busy from hung

A hung leader must still go after 1.5 s, so a busy one needs evidence that a loop cannot give.

| option | why not, or why |
| --- | --- |
| A longer timeout | It slows every real failover. |
| Greet from a proxy, or from a thread, while the process uses the processor | A loop uses it too. |
| Count steps in each long piece of code | Every future loop would have to remember it. And uvloop writes nothing until its turn ends, so the code cannot greet by itself. |
| Pulses through the store | It needs a second client, and adds writes when the store is busiest. |
| **A thread that watches the loop's stack and the entry's changes** | Both are finite within a turn, and no code has to cooperate. Kept. |

Three real replicas, with a 6 s stall planted in the leader. These are the seconds to the next election, three times each.

| the leader is | f0e1db66 | now |
| --- | --- | --- |
| busy, with 600 callbacks | 1.51, 1.53, 1.49 | none, none, none |
| in a loop | 1.40, 1.59, 1.58 | 1.42, 1.43, 1.53 |
| blocked | 1.53, 1.46, 1.33 | 1.50, 1.48, 1.33 |
| stopped | 1.62, 1.45, 1.53 | 1.50, 1.55, 1.39 |

At full size, stalls of 1.5 to 4.4 s then deposed nobody. The run before the change had six needless elections.
The one since was in a run whose machine had twice as much work as cores: a single message of a relay held the leader for 5.7 s. That changes no record, and so looks like a loop.

The watcher also logs where the thread was, which found several slow entries without a profiler.

## The collector

The state has 7.5 million blocks, and no cycles. After a flood, 20 s of closing connections and three pauses of a replica, each heap had at most 8 frozen objects of garbage. So freezing loses next to nothing, and the bound on the heap is only a guard.
No run at full size reached that bound. A site whose jobs have over 150 blocks each would, and would hand over once.

Walking all young objects took 4 to 7% of a saturated thread. With samples it took 1.7% in a flood.

## Bystanders

A read needs about ten turns of the event loop, and a submission fifteen and three entries. So the limit is some ten times a turn, and 250 ms needs turns of about 20 ms.

| change | what showed the need |
| --- | --- |
| Parties and lanes in the leader's inbox, and entries bounded by measured work | An entry held 256 KiB, whatever that cost, in the order of arrival. |
| Slices of bulk work run together, and then rest for six turns | Each turn had a slice of every kind. A request of twelve turns now waits for two of each. |
| A read waits for the leader's word | It fetched entries that were on their way, with up to three more calls to the store. |
| The GIL changes hands after 0.5 ms, not 5 | The history's thread took 20% in a mass cancellation, and the loop waits for it after each call to the system. |
| One look for the store's leader | [Handshakes took 9%](bugs/slow-calls-to-the-store-each-cost-a-handshake.md). |
| Slices are bounded by time | Each made up for its rest, and so lengthened the others'. The leader appended once in 300 ms. |

**These were not timed apart,** since the machine's noise was larger than any one of them. Other work on evictions and the planner landed between the runs too.

| typical and slowest 1%, ms | servers | read | acknowledgement |
| --- | --- | --- | --- |
| the wide owner, with the first row only | 12,000 | 43, 1,056 | 89, 838 |
| with the first five | 12,000 | 12, 304 | 16, 405 |
| the wide owner, with the first row only | 100,000 | 291, 4,112 | 448, 2,786 |
| with the first five, traced and starved | 100,000 | 178, 2,494 | 455, 3,620 |
| with all, in a run that collapsed | 100,000 | 213, 2,015 | 354, 1,933 |
| the maintenance, with the first row only | 100,000 | 785, 1,508 | 912, 1,942 |
| with the first five, and a leader killed | 100,000 | 200, 1,350 | 498, 2,006 |

In the run that collapsed, two relays moved back to their usual home 3 s into the wide start, 30 s after a storm. Its later scenes were far worse.

**Wrong guesses.**

- That an entry may take as long as the last append. A long entry makes the next append slow, so entries stayed at their cap. It now goes by the quickest of four.
- That side effects are no work of an entry's commands. Marking 12,000 servers counts as one, and was taken for free.

### What stands in the way

- **Single steps of 300 to 400 ms:** the placement of 16,000 servers, and the entry in which its claim is met. One such entry is applied twice before a follower answers, and delays more than 1% of a scene's requests.
- **A follower applies an entry only after the leader has,** which [voiding](../docs/architecture.md#a-command-that-raises) needs.
- **What relays send is read at once,** up to a window from each, and is no slice. A slice of 384 joins with wide launches took seconds.
- **The status of a running job asks a collector,** behind its relay's reports. The benchmark's bystanders read a held job, and do not see that.

## The flood

See [its page](bugs/a-flood-lost-a-quarter-of-its-rate.md).
