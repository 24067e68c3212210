# A hundred real shims

## The problem

[Shims gossip](shims-agree-by-gossip.md) with 6 neighbours at 25 servers and 8 at 100, so each should have about 13 or 17 TCP sockets,
with its listener. The first run of `bench/run shims` found 27 and 54 during a stop.

A neighbour that is gone is replaced by the next beyond it. When all leave at once, each shim therefore goes on to new ones, until all
call the slowest. Its messenger also kept every connection that it had made. The earlier model missed both, since nobody left while it ran.

## Options

| option | result |
| --- | --- |
| **Do not replace a neighbour that knew that all are held.** | Chosen. That is all the news that an end needs, and the neighbour passes it on before it leaves. |
| **Hang up on former neighbours.** | Chosen. It alone acts at an ordinary end. |
| Never replace one while leaving. | Not built. A task that is left might not hear that the others are gone, and its trainer would be killed unwarned in an outage. |
| Hand the news to one other leaver. | Not built. That one may leave first, so leavers would have to wait for word that the news has arrived. |

## Figures

These are the shims that call the slowest, when all the others leave at once. They are exact counts of the real `Peers`, with its
calls carried in rounds, as in `tests/agent/shim/test_farewells.py`. They show the first change by itself.

| servers | 25 | 100 | 400 | 1,600 |
| --- | --- | --- | --- | --- |
| a stop, before | 24 | 99 | 399 | 1,599 |
| a stop, now | 6 | 8 | 10 | 12 |
| an ordinary end, before and now | **24** | **99** | **399** | **1,599** |

These are the most sockets open at once in one real shim and its messengers, in three alternating runs of each version.
The first pair had 32 cores and the others 6, on a machine with a load of 80 to 400. They are sampled, and so are lower bounds,
least sure on 6 cores. In every run each rank began once in each attempt, saved, and went on from its save.

| | 25 servers, before | now | 100 servers, before | now |
| --- | --- | --- | --- | --- |
| start | 11, 4, 10 | 7, 11, 7 | 12, 14, 13 | 9, 13, 16 |
| with `srun` | 12, 7, 9 | 5, 10, 10 | 14, 17, 14 | 9, 17, 17 |
| stop and resumption | 22, 26, 26 | 13, 13, 15 | 45, 22, 23 | 17, 17, 17 |
| with `srun` | 27, 18, 24 | 14, 14, 16 | 54, 38, 37 | 18, 20, 18 |
| end | 29, 20, 28 | 18, 16, 18 | 56, 26, 21 | 30, 15, 14 |
| with `srun` | 22, 29, 28 | 16, 22, 20 | 44, 25, 22 | 22, 19, 16 |

No time was gained. Without `srun`, a stop and resumption on 100 servers took 7.0, 20.4 and 20.2 s before, and now 5.9, 22.3 and 22.1.

## What still grows

- A task that trains on after all its peers have finished is called by each of them, for at most 3 s. Its port serves 256 at once.
  No real job was wide enough to reach that.
- `srun` itself holds one connection to each server: 25 and 100. It has no tree.

## A wheel outside the checkout

The same check installed a wheel with no etcd on the machine. `hocket up` failed, though the manual says that it fetches one:
only the demo did. No test saw it, since `make setup` fetches one first.

## Stops, after these changes

At 12312099, which also has [the mended prelude](bugs/a-second-signal-lets-a-script-go-on.md):

| | result |
| --- | --- |
| the 58 cases, with the library | 48 saved, 4 declined, 4 lost the save or a copy, and 2 published |
| with only a handler | 39, 5, 8 and 6 |
| 200 random scripts, from seed 50,000 | 139 saved, 41 declined, 20 were not yet training, and none published |
| 21 of the 203 framework scripts | all as expected |
| the five documented recipes | all passed |
| `declined-stops` and `parked-in-outage`, seed 41 | 170 declined stops, 20 faults and no violation |

All that published are of [the known kinds](trainers-that-park.md#the-evidence). Three of the six are shutdowns without the jobs' unit, which are a race:
in three more runs 1, 2 and 3 of those published before the changes, and 2, 1 and 2 after.

## An independent check

**The first change had a cost.** A shim that was held, and cut off while its neighbours left, was called by nobody once it was back.
Without a scheduler its trainer got no signal. In a model with random orders that happened in 26 of 40 runs, and in none before.
Now only a shim that is itself leaving keeps to its neighbours, and it happens in none. In a stop, the busiest real shim then had
13 and 14 sockets at 25 servers, and 18 and 18 at 100, without and with `srun`.

**Two of three stops with `srun` on 100 servers failed the benchmark's check**, on 3 cores at a load of 300 to 420. The one that was examined was `lost`:
a shim had saved, waited 2 s for `srun` to ask again, and left. With a paused `srun` the earlier shims do the same (`tests/end_to_end/test_slow_srun.py`).
It is open. A longer wait was not tried, and would also delay each stop whose first server has died.

The prelude acted as before in 756 scripts, which combined 21 traps with shell options, loops and functions. None went on.
