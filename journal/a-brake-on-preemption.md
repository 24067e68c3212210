# A brake on preemption

Five bugs had the same outcome: jobs were stopped again and again for one that never started. Each was mended at its cause. The brake is for the next one.

A *round in vain* is counted when a job's victims have left and it asks for more, or when the log took its claim on lent servers and it then waits again. After the fourth, it stops and evicts nobody for a minute, and four times as long after each further one. An attempt that has run clears the count.

| choice | why |
| --- | --- |
| Count rounds that cost something, and not stops that were asked for | A victim may decline, and the validator may refuse. Neither loses work. |
| Three rounds are free | A failed server or a higher priority can spoil a sound round. |
| Fourfold, and not double | With the default least run a loop comes every 30 minutes, so a shorter pause does nothing. |
| In the planner, and not in the log | The log does not know for whom a job was stopped. A new leader costs a loop four more rounds. |
| No pause for starts that the validator keeps refusing | They preempt nobody. |

With a planted bug, a victim is stopped at most 12 times in a day, and not 48. A borrower is evicted at most 10 times in six hours, and not 309.

The brake would hide such bugs from the check of rest. So it writes a warning, and `tests/braked_jobs.py` fails any test or seed in whose process that appears. It does not see planners in other processes.
