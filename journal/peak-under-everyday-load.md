# The peak benchmark under everyday load

## The problem

A test of 100,000 servers on separate machines recovered from every fault, and collapsed under ordinary use in bulk: 39 of its 45 elections had no fault behind them.
`bench/run peak` had missed all of it, since none of its jobs borrowed, waited, asked for memory or excluded a server, and its calendar was empty.
It now has that test's load and scenes, which [its page](../bench/README.md#the-scenes-of-peak) describes. The old load is gone, so the figures of [release 0.5](time-at-peak.md) are not comparable. Run that release under the new load instead.

## Decisions

| question | choice | why |
| --- | --- | --- |
| Where are the planner's rounds timed? | In its own process, between two reads of its pipe | A time taken in the replica includes that thread's delays. The pipe is the same in release 0.5. |
| Where do the bystanders run? | In a process of their own | Otherwise the benchmark's own passes over the servers' records would count against a target of 250 ms. |
| What says that a borrower is gone? | Its server's record | A site that has collapsed may not answer. |
| What follows a collapse? | The next scene, once the last is undone | If the site does not recover, the scene is played anyway, and `recovery` is missed. |
| What does `--tiny` judge? | Only the order of events | Eight pauses of 17 s, of all its processes, caused two elections and left every borrower running into the maintenance. That run still passed. |

## What went wrong on the way

- **The wide restart took 12.8 s at 2,000 servers,** against 2.3 s later. The fill had put borrowers into the wide job's racks, and the restart seems to have waited for one's grace. Borrowers now fill the site from its other end. A real site may still pay that grace.
- **Some borrowers never came back.** Quotas span pools. After the power cut, waiting owners took their teams' freed quota into the second pool, and displaced its borrowers for good. `refill_s` now counts only the wide owner's pool.
- **Killing a leader in each of several short scenes stopped the site for 25 s,** probably because the last victim's member of the store did not vote yet. Each scene now waits until all three do.
- **The checker of P2 blamed jobs that ran again after the power cut.** It had been told of a pause, which was enough while no job outlived its server.

## Measurements

**None is of the full size, and none says how fast the scheduler is.** The machine's 32 cores were shared, with a load average of 40 to 170, and the leader waited for a core up to 80% of the time. Each column is one run, of 5ec0061d or of f0e1db66. The last two ran side by side.

| seconds | limit at 2,000 | 2,000 servers, a leader killed in each scene | 4,000 | 4,000, release 0.5 |
| --- | --- | --- | --- | --- |
| `cold_start_s` | 2.35 | 5.7 | 25.8 | 37.5 |
| `wide_restart_s` | 1.01 | 2.3 | 5.5 | 4.2 |
| `storm_start_s` | 0.45 | 3.5 | 12.7 | 13.6 |
| `wide_owner_s` | 10.02 | 11.7 | 20.2 | 14.5 |
| `refill_s` | 0.02 | 6.2 | over 90 | 65 |
| `wide_set_s` | 10.02 | 12.4 | 29.3 | 19.3 |
| `mass_cancel_s` | 0.36 | 25.5 | 7.8 | 3.8 |

The run at 2,000 servers had 13 leaders killed or started, no other election, no violation, and nothing lent as the maintenance began. At 4,000 servers nothing was lent then either. Release 0.5 had no needless election and no violation.
5ec0061d had one of each: an election after the set, and an owner that was 0.1 s late for P19 while the leader waited for a core over half of the time. Whether it is really slower than 0.5 needs a quiet machine.

| 2,000 servers: half, 90%, all, s | borrowers told | borrowers gone | tasks run |
| --- | --- | --- | --- |
| the wide owner | 0.5, 0.5, 0.5 | 10.5, 10.5, 10.5 | 11.7, 11.7, 11.7 |
| the wide set | 0.5, 0.5, 0.5 | 10.5, 10.5, 10.5 | 12.3, 12.4, 12.4 |
| 472 borrowers start again | | | 2.5, 5.7, 6.2 |
| the maintenance, which begins at 60 | 26.3, 26.5 | 36.3, 36.5, 36.5 | |

The refill is furthest from its limit, even at this size. Evictions for maintenance begin about 35 s ahead, with 1,000 borrowers and with 2,000.
