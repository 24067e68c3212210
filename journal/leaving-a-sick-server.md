# Leaving a sick server

**Problem.** A job stayed on a server at half speed, 1.6 times slower beside idle ones, even after that server's health check had
failed. `drain --move` cured it, but needed a person. On the site with four huge jobs, slow servers cost 0.8 to 2.2 points of goodput.

**Decision.** The leader proposes the stop that `drain --move` does, and the job keeps its other servers. Most of the design is about
when the evidence is wrong.

| wrong evidence | guard | rejected |
| --- | --- | --- |
| One slow check | The agent says `sick` at the second failure in a row. | A timer in the scheduler, which does not know how often checks run. |
| A check that fails everywhere | No move while over 10% of the pool is unready. Every server has failed once before any fails twice, so the guard is up in time. | A limit on moves an hour, which still works through the site. |
| Rank 0 is slow by its own code | One move tests it. If that rank lags from the start elsewhere, the recipe remembers it and the server is put back. | Never acting on rank 0, or only on a lag that began during the attempt: both miss real faults. |
| A job that makes any server fail its check | The time between moves grows fourfold. | See below. |
| Nowhere to go | A slow job stays unless a server is idle, or a smaller job can be stopped. | |

A straggler is avoided for five minutes for each of the job's servers, which is about what finding it again would cost.

**What failed.**

- A move first counted as having helped if the next attempt lasted an hour. A test job that sickened its server hourly was then moved
  168 times in a week. No fixed time suits both two servers and 16,384, so it is now 2,000 server-hours.
- Two equally slow servers take turns at being last, so neither was last in 36 of 40 loops. Now two may share those loops.
- Swapping two servers of a ring of four left it crossing racks four times, 1.37 times slower on a hashed fabric. A mended job's ranks are now
  ordered anew, and the same scene ends at 1.03.

- **One job's word set a server aside for everyone.** An independent check pointed out that a job can make each of its ranks lag in
  turn, and so take 2% of the site for up to a day, against the promise that one user never sets a server aside. Now only that user's
  jobs avoid it, until a second user's job agrees. On the huge site that cost nothing: goodput went from 92.6 to 92.6 on seed 0, and
  from 93.5 to 93.9 on seed 1, which is within the noise, and other changes came in between. A server that is avoided still counts as idle,
  so it had to be taken out of the spares, or a job would have stopped with nowhere to go.
- **A restart that loaded for over ten minutes was ended as hung,** and used a restart each time. Processor time cannot tell the two
  apart, since a collective may spin. Reading and growing in memory can, at 32 MiB a step.

**Under faults.** `bench/run simulation --moves` failed on 2 of its first 200 seeds. One was the check's: it did not know that a gang is
given up when a server stays unready. The other was a real fault, and not in the moves. A late report undid a server's readiness
without changing its record, so its replica went on taking the agent's status for old news, and the gang stayed `starting` for ever.

**The gain by itself.** The huge site, at a stride of 32, with kept servers and advised checkpoints on both sides. Each seed draws its
own jobs and faults.

| seed | goodput, without and with | lost to slow servers | huge jobs' time that trains | jobs hit |
| --- | --- | --- | --- | --- |
| 0 | 91.6, 92.6 | 0.87, 0.00 | 91.3, 92.7 | 70, 61 |
| 1 | 91.2, 93.3 | 2.00, 0.01 | 89.0, 92.2 | 68, 59 |
| 2 | 93.8, 94.8 | 0.82, 0.00 | 93.6, 95.5 | 53, 47 |
| 3 | 92.4, 94.6 | 2.16, 0.01 | 91.6, 95.1 | 51, 44 |
| mean | 92.2, **93.8** | 1.46, 0.01 | 91.4, 93.9 | |

That is **1.6 points**, with a standard error of 0.3. The stops cost 0.3 points, and the hits that were avoided save as much in reloading.

With real DDP on four servers, the job is asked to stop 18 s after its check begins to fail (at one check in 10 s), and 69 s after
a server slows. It is placed again 2 s later. With rank 0 always slow it moved once, and the server was put back a minute later.
