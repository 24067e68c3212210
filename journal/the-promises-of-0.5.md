# The promises of 0.5

An independent reader compared the manual of 0.5 with that of 0.4, and found 29 promises that had become weaker, and 23 places where pages contradicted each other. This is what became of each in 0.6. The verdicts come from reading the code, the pages and the tests. Nothing was measured again for them.

The owner allowed five changes to stay. For the others the older words count, so [the promises](../docs/promises.md) have those again, and what still breaks them is a [known issue](../docs/known-issues.md).

## Weaker promises

| what 0.5 said | verdict |
| --- | --- |
| After a blackout, jobs are placed on servers that are off, and fail unbegun. | **Restored:** [every job starts in two phases](every-job-starts-in-two-phases.md). |
| With `--no-kill`, steps leave out a lost server only once the scheduler knows. | **Restored:** as soon as any `srun` has found it gone. |
| Separate copies, and a torchrun that can never meet, get only a warning. | **Restored** for exact copies. **Known issue** for copies with a random name, and for that torchrun. |
| Programs of 0.4 have 29 changes to check. | **Stays by leave:** undoing them would break users again. |
| A restart that never loops is spared. | **Known issue.** |
| A record that comes after its job's end is not booked, and a dead server pays for an outage. | **Restored:** the user pays late hours. **Known issue** if the server never returns. |
| Checkpoint hooks that save too little pass. | **Restored** for loads that need a file, a rank or a GPU. **Known issue** for those that give back as many objects. |
| A latest start has four more exceptions. | **Restored** for hooks. **Known issue** for sets that span queues. A running borrower's grace cannot be cut short without breaking its own promise, so that exception has no fix. |
| A job that the backup lacks fails if its script is long, or its first eight servers are lost. | **Restored** for fenced servers. **Known issue** for the length. If their disks are gone, nothing has the submission. |
| A revoked relay loses its agents in 90 s, and not 30. | **Known issue.** |
| An entry's jobs start by every clock but one that has left the others. | **Restored** for clocks that jump. Most clocks being wrong from the start has no fix, and has an expected failure. |
| An owner's start waits for hooks, for sound servers, and for its own pause. | **Restored** for the pause, where servers are idle. **Known issue** for hooks, and for a wide owner. A silent server has no fix. |
| A sealed environment lies on a job's first eight servers. | **Stays by leave.** |
| A new replica compares nothing for up to two minutes. | **Known issue,** now with an expected failure. |
| An agent that finds a job of 0.2 takes no orders, and clients of 0.3 do not work. | **Stays by leave.** The first is a known issue all the same. |
| Three targets at 12,000 servers are gone, and the memory's is higher. | **Known issue:** see "Large sites" there. |
| A new leader replaces one profile in 5,000, and uneven bursts cost over 5%. | **Known issue** for uneven bursts, and for a few jobs at 12,000 servers. A profile is now replaced by chance far more rarely. |
| A failed job restarts in place, unless dead links have cut its servers apart. | **Stays by leave:** it is sound. |
| The site's command gets no `parts`. | **Restored.** |
| A released run is ended by a later backup, and a task with no ticket runs uncharged. | **Known issue** for the first. **Restored** for the second, once the task's agent has had any orders since its upgrade. |
| Links' loads may be a minute old, and `use` off by a tenth. | **Known issue,** now with an expected failure for the loads. |
| An exit with 0 after `scancel --signal=USR1` is a success. | **Stays by leave:** as in Slurm. |
| A `--no-kill` script that trains on counts as stalled, so its silent rack is switched off. | **Restored** by default, since no rack that shows as on is switched off. It still holds for a site that sets `when_stalled`. |
| A cut earns a free restart only after 23 s, under one leader. | **Known issue** for the change of leader. The 23 s choose between two errors, and have no fix. |
| An array is sure of only 100 elements at once. | **Known issue,** now with an expected failure. |
| A dependency on a heterogeneous job goes by the script alone. | **Restored:** it waits until all components are gone. |
| A job that is lost in its prolog fails and is charged, and after a restore prologs are not awaited. | **Restored.** |
| A guest's job fails if it had just been placed in an allocation that ends. | **Restored,** by the two phases, unless it had been told to start. |
| About 34 known issues became plain text on their features' pages. | **Known issues** again, where a fix is possible. Only limits with none stay on those pages. |

## Contradictions

| about | now |
| --- | --- |
| "No job is lost, and no answer wrong", beside the known issues | The page of promises says in bold that the known issues are its exceptions. Jobs no longer fail unbegun, and late charges are booked. |
| A cut-off job keeps its plan, but the gate may set that aside. | P7 says that the gate skips turns which cost too much. |
| Native code is only for hot spots, but the tap is C. | Its page says why: NCCL loads it. |
| Who is preempted | The promises name the calendar, and the page of batch scripts names that and CPU scripts. |
| The causes of more than one attempt | One table has them all. |
| A CPU job's memory | Trainings leave the margin alone. One that asks for it is a known issue. |
| A failover replans nobody. | The page of timing has no such exception any more. The few jobs at 12,000 servers are a known issue. |
| Wrong clocks and the 5% | The gate was mended, so only the calendar needs right clocks. |
| Sorting can split a segment. | A known issue, which the page of pools links. |
| Prologs after a restore | The exception is gone. |
| A charge is right within 1 s. | Both pages have the same condition. |
| How long a replica may have diverged | The runbook says 5 s, or up to 8 minutes. |
| A second leader after an outage | Mended: every leader sees the outage in the log. |
| An upgrade harms no job, but one of 0.2 stops its agent. | A known issue. The runbook says to let such a job end first. |
| Environments are encrypted. | Mended: older ones are sealed at the upgrade. |
| `--after-save` at every end | The changelog of 0.6 says when it does not run. That of 0.5 tells of that release. |
| Every prolog has an epilog, and is not charged. | The page names the crash, and such a job is no longer charged. |
| `srun A : B` | Refused, but in a heterogeneous job. Both pages say so. |
| `--requeue` and `--restarts 3` | The table says how they differ. |
| When a hang goes unnoticed | The page of hangs has the two limits by design, and the known issues have the rest. |
| Other pages have only what nobody can prevent. | See the last row of the first table. |
| Starts after a leader's death, at 100,000 and at 12,000 servers | The README now says 2 s at 100,000. The 2.5 s at 12,000 are of another run, and a known issue. |
| Two sections numbered 2 | The second is gone. |
