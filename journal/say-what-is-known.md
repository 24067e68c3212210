# Say only what is known

**Problem.** Three answers were guesses, worded as facts. `why` told a lone job that its links cost
it 5.1%, when it lost 0.1%. With a spine link at a tenth of its rate, it blamed a sound server
("76.1% longer"). And a cluster of `sleep` jobs had a goodput of 100%. The run with the slow link
showed two more: "it has lost 0.6% of its time to the network" of a job that was 4.2 times slower,
and a link "15% used" that was full.

**The rule.** A model's figure is called an estimate, and a job's estimated loss is left out once
one is measured. A measurement says what it was measured against. What is not seen is "not measured".

**Stragglers.** A server that leaves a slow burst first waits in its next collective, which its gate
counts as compute. It then has the longest compute and the shortest burst, exactly as a real
straggler has. So durations alone cannot tell them apart.

| test | verdict |
| --- | --- |
| The excess must be longer than the whole burst | Not built: it would hide a server that is 10% slow in a job that bursts 45% of the time. |
| The bursts must not have slowed by as much | Misses a link that was slow from the start. |
| It must also be ready later, by the clock | The early leaver is ready with the rest. But a queue on the slow link can delay one server's exit from that collective. |

The last two are used together. The times come from each report's last burst, so no message changed.
A server whose clock is behind can go unnamed, but a wrong clock alone names nobody.

With real DDP on four servers, no server was named with the slow link (three runs) or a flapping one
(one run), and `why` said that bursts took 1,096 ms where they once took 106. A server at half speed
was still named. Each of the two tests was tried alone only on made-up reports.

**Goodput.** A job counts while its reports keep coming. Sums over dictionaries and one heap of
deadlines keep the sample, which is taken every second, from looking at each job's record.

A lasting slow link was then still learned into the profile: see [finding-a-bad-link](finding-a-bad-link.md).
