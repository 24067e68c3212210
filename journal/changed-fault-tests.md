# Are the changed fault tests as strict as before?

An independent check read every change to a fault test since release 0.2. The contract changed in four promises only: A6, T3, T6 and P2.

| change | verdict |
| --- | --- |
| Clusters run in waves | As strict. `plan` is untouched, so each cluster has its load, schedules and seed. No deadline changed, a cluster's minutes count from its own start, and the fleet still runs alone. |
| The overloaded run | It exists, as `--at-once 17`, but no page said so. It still judges deadlines, so a person must tell those from breaches of safety. |
| `shutdown-on-a-word` stops the jobs' unit first | **Looser, and none of the four promises allows it.** It rests on the design's demand for that unit. The old schedule published half a model in 3 of 4 trainings (seed 140578), and failed in all three runs. It is back as an expected failure, in `test_known_issues.py`. |
| `bare-shutdown` | New, and no replacement for that, since its trainers park. |
| `half-a-stop` expects `running`, and moves again after a decline | Allowed by T3. It still demands the second attempt. |
| `plans.stalls` leaves out parked time | Looser without cause: that time had a bound only in trainings that decline. It now has one in all. |
| `declines`, its schedules, records, trainer and tally | Additions. No older schedule draws another random number. |
| `back_up` in the schedules | As strict. It calls what the command calls. |
| Planted bugs, `node.py`, `referee.py`, `sweeps.py`, `waits.py`, `wreck.py` | Only names and imports. |
| The README and the checklist | Moved. The checklist's A6, T3 and T6 follow the contract. |
| Simulation: "stops were switched off" | Stricter, since it covers proposals too. A person's requeue is excused for that one proposal, and older runs send none. |
| Simulation: hosts prepare, decline, and save once all are held | As strict, with new checks of parking and divergence. Declines are off in the older runs, but a seed with stops now has another history. |
| Simulation: `latest_starts.py` | **Broken.** It set a field that had moved, so a seed that reached that line would raise instead of judging. Mended. |
| Store: `copy_store`, `etcdctl` | Only names. |
| Store: a wrong head | Stricter. It was an expected failure with one wrong head, and passes with four. It now reads through `Log`, as replicas do. |
| Store: moves | Stricter about old disks (S6). A renaming and a typo now pass only with `--same-disk`, so the typo's test is not the same case. That is a change of the product, in favour of safety. |
| Store: cold start and programs | Additions. |
| `cancel_held` ends with `trust-machines` where that is asked for | As strict, by a second independent reading. It is the runbook's step, after the cancellations, and no limit or seed changed. It now also demands that no server is awaited. It trusts whenever it is asked, so it cannot see a needless doubt. `restore_twice` would, since it releases jobs before any trust. |
| The core's driver adds `KeptRevocations` to each restore | As strict, by that second reading. It ends only the doubt about machines, so older tests still wait for every server. `test_rivals.py` switches it off, and tests the doubt, a minority and a majority. The other core tests never see the time between a restore and its witnesses. |

## The new reader of etcd's log

Four real logs of 3 kB were each damaged about 9,000 ways: a wrong bit, a cut, or a sector of zeros. The old and the new reader agreed on the sound logs, and on every cut and sector.
They differed on about 2% of the wrong bits. There the new one either refused the log or returned every record intact, but for two bits.
The two are in the length of the first frame, where the new reader returns as many records as the sound log has, with the same last entry.
