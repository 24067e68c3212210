# What else saw a task run, and a second try at a last save

Two runs of [the outside check](checking-release-0.5.md#later-runs) with trusted disks each had one cause that was not mended.

## A fenced server's charge

On seed 761403 an agent was killed 2.5 s into its task, and the closed connection was logged as a silence at once. All replicas then lost power, and the task ran for 8 s more, until a shutdown
that nobody heard. The server was fenced 9 s later, and paid until its silence. It got its power back 6 s before the job's next attempt began, but a fenced server's records were not read.

| witness | verdict |
| --- | --- |
| **Its own record, when it comes back** | Chosen. The job remembers what it paid for each fenced task, and books the difference. This is the only witness that the seed had. |
| **Its neighbours' shims** | Chosen. An exit now says when its shim began by the job's clock, so a sighting is a duration. They report before the attempt is booked, so this also serves a job that the fence ends. |
| The agent's last word | It is what was used. A killed agent says nothing of its tasks. |
| The moment of the power-off | Not built. A hung kernel is also on, and an operator's fence has no such moment. |
| The leader's probes of a silent server | Not built. In the seed no replica was up until the task had ended. |
| Pay until the fence, as 0.4 did | Not built. It would pass the check, whose upper bound is the attempt's end. But a power cut that is now charged within 0.06 s was then 13 s too dear, or a weekend. |

Each witness proves only a least time, so neither can lower a charge. [Both had been rejected](the-last-wrong-answers.md) as replacements for the silence. As floors they cost nothing.
In the core's tests a task of 290 s that fell silent after 100 pays for 290 by its record, and for 280 by a neighbour that saw it then.

**What is left.** A finished job's answers never change. So a job of one server that the fence ends, or that finishes before that server is back with its disk, still pays until the silence.
At that moment the scheduler knows the same of a task that died at the silence and of one that ran on, so no rule is right for both. The outside check can still report it.
A charge that was too high, as for a server that died in an outage, still stands. A restore forgets which records are awaited, since its tickets may have them already.

The simulation's referee now also judges late records. It seldom meets one: 3 in 30 seeds of `--rooms`, of which none raised a charge.

## A stop beside a shutdown

On seed 761203 a peer's shutdown forced the end, the trainers' first save raised, and they were killed. A stop whose save fails is declined and asked again, but a forced end had no second chance.
So all processes now call `save` once more, in `save_if_asked` and in both callbacks.

| worry | answer |
| --- | --- |
| All ranks must agree while a peer is dying | They already exchange whether any has failed. Only a failure adds a collective in `save_if_asked`, and one that raises ends the try. |
| A rank that has said "failed" is killed | It keeps that back until the ranks have agreed, or a third of its time has passed. |
| A slow second try takes the time of `--after-save` | None begins after that third. |

A trainer that comes to no step within its time still saves nothing, and the check would report it, since it counts from a signal that such a trainer never gets.

## A job that sets its number of flows

Two ranks of real gloo set `GLOO_SOCKET_IFNAME` inside their program, and reduced 4 MB at a time over loopback. A socket is busy if it has sent 100 kB.

| flows that it set | groups | reductions | sockets | busy ones, in MB | in `/proc/PID/environ` | by `getenv` in the process |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 8 | 4 | 33.6 | no | 1 |
| 4 | 1 | 8 | 7 | 8.4, 8.4, 8.4, 6.3 | no | 4 |
| 1 | 4 | 8 | 7 | 8.4, 8.4, 8.4, 8.4 | no | 1 |
| 4 | 1 | 1 | 7 | 4.2 | no | 4 |

**The sockets fail.** Four flows in one group look just like one flow in each of four groups, and a job that has sent little shows too few. RDMA has no sockets at all.
**A tap could read the number,** since it runs inside the process. But only some jobs are tapped, and a first start is planned before any process exists. So it could correct the status
and a later run, and not the placement. That was not built, and the known issue stands. Where the spines of a job's flows are seen, the planner already uses those in place of its number.
