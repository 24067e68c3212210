# Six wrong answers that were left for last

## A script's other servers

They heard of the script's end through two agents and the scheduler, and one paid for 23 s of a script that ran for 6. The first shim already tells its peers that it is gone.
A shim that only serves steps now ends on that word, once none of the job's steps runs there. One that ended sooner would report "told to end", and the log would call a
finished job failing until the first server was heard. The test pauses either agent, with a script that succeeds, fails or leaves a step behind.

## One wrong clock and a reservation's own jobs

Clocks that show A, A and B look the same whether A or B is right. So no rule on the present readings can both start the job past one wrong clock and keep it out past two.

| option | verdict |
| --- | --- |
| Ask every clock | It was the bug: one wrong clock wasted a reservation. |
| Ask most clocks | Not built. Two that jump would begin a reservation early, which the rule before refused. |
| Note the date whenever the clocks in reach agree | Not built. Two that jump while the third is down would become the reference. |
| **Note it whenever all clocks agree, and ask any that has since moved no further than the date** | Chosen. |

Others' entries are still judged by every clock. A site whose clocks have never all agreed goes by its first majority, so there two wrong clocks can begin a reservation early.
With a replica down and a wrong leader, the date itself has moved, and the job waits for the third replica. So it does for a clock that lags by less than twice the outages since they last agreed.

## An old disk's charge

Its last reading was believed, so a job of hours could cost nothing. The server's silence is no safe floor, since outages in a row can put that far after a true reading.
But a log that has run for 20 s with no election or pause has heard of every earlier silence. A reading from before such a stretch is now no record, and the task pays until its silence.
In the test that is 100 s in place of 20, and a true reading stands after three outages of an hour. The time of each agent's last ping would be exact to 2 s, but relays answer those,
and it dies with the replica that an outage takes.

**A fenced server's charge was not mended** at first. Both ideas were [built later](what-else-saw-a-task-run.md), as floors.

| idea | why not |
| --- | --- |
| Book the difference when the server returns | A charge that was too high may not fall, and a finished job's answers may not change. |
| Go by its neighbours' last sighting | A job of one server has none. Behind a cut it comes sooner than the silence, and is further from the truth. |

## Foreign traffic

RDMA that a server receives is now counted. So is RDMA beside a job that reports its traffic: the ports' bytes, less those reported. The agent tells the highest of its last samples,
so a collective that one sample cut in two would have looked like foreign traffic, and hidden slow links. Unused reports are therefore carried over. The names of the counters are
the drivers' own for the other direction, and no real card was at hand.

**A machine with no agent is not mended,** and nothing was built for it. Its traffic gives just the sightings and bursts of a slow link, as the expected failure shows. Telling them apart needs the switch's counters, or a train of probes that measures the link's rate.

## Sorting by name

The planner chose idle servers that sort well, where there were any. That left out stops, the stand-in, and a busy site. Now such a job is barred from the servers that are out of order, so that
any whole segments stay whole. Racks of 18 were named `n1` and up, and had 200 hours of jobs of 1 to 32 servers. Of those with segments, 30% sorted.

| servers | seed | split, before | now | their mean wait in minutes, before | now |
| --- | --- | --- | --- | --- | --- |
| 72 | 1 | 2 of 44 | 0 | 51 | 77 |
| 72 | 2 | 8 of 44 | 0 | 453 | 529 |
| 72 | 3 | 4 of 42 | 0 | 105 | 159 |
| 144 | 1 | 7 of 94 | 0 | 174 | 221 |
| 144 | 2 | 3 of 98 | 0 | 88 | 140 |
| 144 | 3 | 8 of 111 | 0 | 45 | **150** |

The share of busy servers changed by a point at most, and padded names cost nothing. The bar is the planner's alone, and is lifted where the usable rest are too few. That a job sorts is a guess, which must not make it wait for ever.

## `MASTER_ADDR`

torchrun gives its workers the very text by which it sorts, so no spelling both orders a server and is plain when that server is first. Hexadecimal fitted a URL and [failed in other resolvers](bugs/master-addr-in-hexadecimal.md).
So every address is plain wherever a shell script, at any depth, has `--standalone` or an endpoint on `localhost`. Each `srun` looks at its own command, so a check on each server costs a later training nothing.
A script that has both kinds is planned in the order of names, even if only one branch will run. An empty `PET_LOCAL_ADDR` would have needed no code, but torchrun then needs host names that its peers can look up.
