# The journal

Each page is one design decision: the problem, each option with its numbers, and what failed. Pages tell of their
own time, so [the manual](../docs/README.md) prevails, and some things have been [renamed](renamed.md).
[Records of runs](#records-of-runs) come last, and [bugs/](bugs) has a page for each bug.

Start with [one-guarded-write](one-guarded-write.md), [a-queue-with-a-promise](a-queue-with-a-promise.md), [planning-from-matrices](planning-from-matrices.md) and [time-at-peak](time-at-peak.md).
Add a new page to the table of its part, and mark any page that it supersedes.

## The log and the replicas

| page | the decision |
| --- | --- |
| [one-guarded-write](one-guarded-write.md) | One conditional write is both the log's append and the election. There are no leases or watches. |
| [keys-that-expire](keys-that-expire.md) | A submission's key has a date, so a late retry is refused and never runs twice. |
| [client-answers-and-retries](client-answers-and-retries.md) | When the client may say that a job was refused, and how long it retries. |
| [time-that-cannot-jump](time-that-cannot-jump.md) | The log counts its own time, so no wall clock can break a promise. |
| [state-digests](state-digests.md) | Replicas compare digests of their states, and one that differs reloads. |
| [snapshots-in-pieces](snapshots-in-pieces.md) | A snapshot is written in pieces, so acknowledgements go on. |
| [twin-replicas](twin-replicas.md) | Of two machines with one replica's number, the newer credentials win. |
| [a-record-for-each-attempt](a-record-for-each-attempt.md) | An attempt has a row for each task, and its outcome is one function of them. |
| [a-year-of-history](a-year-of-history.md) | Finished jobs move to SQLite, and a hash chain tells which disks hold them. |
| [hearing-of-finished-jobs](hearing-of-finished-jobs.md) | The log holds only how far through the history the site's command has got. |
| [storing-a-login-once](storing-a-login-once.md) | Jobs share the pieces of their submitter's environment. |
| [old-logs-by-the-old-release](old-logs-by-the-old-release.md) | An old log is replayed by the packed release that wrote it, and records have one migration. |
| [old-formats](old-formats.md) | All that opens a released format lives in one folder. **Superseded** by [old-logs-by-the-old-release](old-logs-by-the-old-release.md). |
| [voiding-an-entry](voiding-an-entry.md) | An entry that raises is voided, but only by the last process that may have applied it. |
| [every-job-starts-in-two-phases](every-job-starts-in-two-phases.md) | No job begins before its server is ready, and an outage is a gap between two entries. |

## The store, backups and restores

| page | the decision |
| --- | --- |
| [the-audit-log](the-audit-log.md) | Operators' changes go to the history within the readings of usage. |
| [never-restart-from-a-disk](never-restart-from-a-disk.md) | A store member that has stopped comes back empty, since a rolled-back disk looks like a sound one. |
| [vouching-for-disks](vouching-for-disks.md) | An operator's word lets a majority of disks go on, without the cost of a restore. |
| [what-condemns-a-disk](what-condemns-a-disk.md) | Only Hocket's own reading of a disk can call it damaged, and never a program's failure. |
| [store-client](store-client.md) | The client leaves a bad member quickly, and believes no stale answer. |
| [broken-links](broken-links.md) | The store comes back although two replicas cannot reach each other. |
| [undoing-a-join](undoing-a-join.md) | A half-finished join can be undone, so it blocks no other member. |
| [restoring-twice](restoring-twice.md) | A released job cannot run twice if one backup is restored again. |
| [adopting-forgotten-jobs](adopting-forgotten-jobs.md) | A job that a restore forgot comes back from its sealed ticket, as an ordinary job. |
| [sets-across-a-restore](sets-across-a-restore.md) | A restored part of a set may have begun, so its set's end passes it over until that is known. |
| [what-a-restore-forgets](what-a-restore-forgets.md) | A release names a forgotten size, and no job leaves for the calendar by one replica's clock. **Partly superseded** by [every-clock-must-allow-it](every-clock-must-allow-it.md). |
| [a-restore-loses-nothing-that-a-server-knows](a-restore-loses-nothing-that-a-server-knows.md) | An end is a synced record, and a server is asked until it has told all. |

## Scale

| page | the decision |
| --- | --- |
| [time-at-peak](time-at-peak.md) | Where the time goes at 100,000 servers, beside its limits, why servers once returned so slowly, and how 100,000 real agents fit on one machine. |
| [a-busy-leader](a-busy-leader.md) | A leader that makes progress is not deposed, and bulk work shares the thread and the log. |
| [evictions-and-ends-in-bulk](evictions-and-ends-in-bulk.md) | Evictions go in steps, and slots are freed before ends are booked. |
| [orders-and-reports](orders-and-reports.md) | What a job's servers share is made and sent once. |
| [calendar-at-peak](calendar-at-peak.md) | The calendar's work goes on from cursors. |
| [the-front-of-the-queue](the-front-of-the-queue.md) | The planner looks only at the jobs that could bear on a decision. |
| [lending-in-bulk](lending-in-bulk.md) | Borrowers and small owners start without a search of the whole site. |
| [bookkeeping-at-peak](bookkeeping-at-peak.md) | Digests, cancellations and readings of usage follow the change. |
| [snapshots-that-keep-up](snapshots-that-keep-up.md) | Snapshots finish under load, and the planner is briefed beside the loading. |
| [starting-at-peak](starting-at-peak.md) | Snapshots fall due by the time that the log takes to replay, and a briefing gets half of a busy thread. |
| [cold-start](cold-start.md) | Why a store was slow to come back after a blackout. |
| [relays](relays.md) | The log names the relay that holds an agent, so a lost replica costs no connection. |
| [presence-by-relay](presence-by-relay.md) | Relays keep their agents through an outage and vouch for them, and one command reports for many servers. |
| [telemetry-in-the-relays](telemetry-in-the-relays.md) | Two relays or proxies keep each job's loops and use, and replicas poll for what has changed. |
| [indexes-for-readers](indexes-for-readers.md) | Reads come from indexes that entries mark as stale, and an array stays ranges through a restore. |
| [wide-jobs](wide-jobs.md) | A job's list of peers is sent once, and no other message grows with its width. |
| [shims-agree-by-gossip](shims-agree-by-gossip.md) | A job's shims agree by gossip, and do not all call each other. |
| [a-hundred-real-shims](a-hundred-real-shims.md) | A stopped job's shims keep to their neighbours as they leave. |
| [porters](porters.md) | TLS is ended in processes beside the replica. |
| [failover-and-storm](failover-and-storm.md) | What follows an election when thousands of agents return. **Partly superseded** by [porters](porters.md). |
| [what-stalled-a-replica](what-stalled-a-replica.md) | What held up a replica's one thread. |
| [room-in-a-replica](room-in-a-replica.md) | Where a replica's time and memory went at 12,000 servers. |
| [cheaper-reports](cheaper-reports.md) | Reports of loops and flows cost a replica less. **Partly superseded** by [telemetry-in-the-relays](telemetry-in-the-relays.md). |
| [slow-acknowledgements](slow-acknowledgements.md) | Why the slowest acknowledgements got slower. |
| [memory-that-creeps](memory-that-creeps.md) | Why a replica went on growing. |
| [warm-planners](warm-planners.md) | A follower's planner is kept as a briefing would leave it, and an added server is a fact. **Partly superseded** by [the-planner-follows-records](the-planner-follows-records.md). |
| [when-a-server-has-room](when-a-server-has-room.md) | The promise is worked out again only for servers that have changed. |

## The queue

| page | the decision |
| --- | --- |
| [a-queue-with-a-promise](a-queue-with-a-promise.md) | The first job in the queue has a latest start, and the planner is free within that. |
| [a-brake-on-preemption](a-brake-on-preemption.md) | A job that keeps preempting others without starting preempts nobody for a growing time. |
| [breaking-the-latest-start](breaking-the-latest-start.md) | Where the latest start broke, and the rules around it. |
| [sets-that-waited-for-ever](sets-that-waited-for-ever.md) | A set gathers its quota after an hour, and `--no-kill` holds up no fence. |
| [hunting-for-starvation](hunting-for-starvation.md) | How jobs starved beside broken servers and endless queues. |
| [a-queue-with-few-prices](a-queue-with-few-prices.md) | Rules that say what they guarantee replace 25 tuned prices. **Partly superseded** by [a-queue-with-a-promise](a-queue-with-a-promise.md). |
| [why-the-guard-broke](why-the-guard-broke.md) | An overdue job counts on whole jobs, loans go by claims, and a stop pays for the waits that it causes. |
| [leftovers-that-all-refuse](leftovers-that-all-refuse.md) | The longer servers have stood idle beside a queue, the poorer a place any job accepts on them. |
| [a-lane-for-small-jobs](a-lane-for-small-jobs.md) | Where small jobs are few, large ones leave them some servers. That halves the guard's breaches. |
| [room-in-whole-segments](room-in-whole-segments.md) | Counting only whole segments gains a point on NVLink racks, and lengthens some waits. |
| [the-planners-numbers](the-planners-numbers.md) | How much each of the planner's constants matters. |
| [the-planner-follows-records](the-planner-follows-records.md) | The planner is told changed records, on the leader as on followers. |
| [where-to-run-and-when-to-leave](where-to-run-and-when-to-leave.md) | One list of filters says where a job may run, and one table who must leave. |
| [when-a-stop-pays](when-a-stop-pays.md) | When it pays to stop a job and move it. |
| [whom-a-priority-stops](whom-a-priority-stops.md) | An urgent job takes quota too, from the lowest priority first, and beside other urgent jobs. |
| [priority-limits](priority-limits.md) | Users may lower a priority, and raise it only to their tenant's limit. |
| [fair-share](fair-share.md) | Where usage is kept, how it orders the queue, and what that costs. |
| [loans](loans.md) | An owner claims its borrowers' slots in the log, and the entry that frees the last of them starts it. |
| [placing-borrowers](placing-borrowers.md) | Borrowers are a layer that owners do not see. Which start, whom an owner evicts, and what each rule gains. |
| [a-planner-for-each-pool](a-planner-for-each-pool.md) | Each pool has its own planner, and a part of any links that it shares. |
| [a-range-of-sizes](a-range-of-sizes.md) | A job keeps the size at which it first ran, unless its user says that it can resume at any. |
| [ranges-of-sizes-in-the-planner](ranges-of-sizes-in-the-planner.md) | Behind a deep queue a job competes at the size that fits. Emptying servers pays, and an early stop hardly does. |
| [steps-left](steps-left.md) | A trainer can say when it will end. With stops that gains little goodput. |
| [sets](sets.md) | Ordinary jobs start together by one decision, and wait in one queue at a time. |
| [arrays-and-dependencies](arrays-and-dependencies.md) | One small command may change thousands of jobs without stalling a replica. |
| [jobs-without-gpus](jobs-without-gpus.md) | Trainings are placed as if there were no CPU jobs, which get what no training holds. |
| [the-calendar](the-calendar.md) | A job starts on reserved servers only if it can be gone in time, and nothing that runs is killed for them. |
| [every-clock-must-allow-it](every-clock-must-allow-it.md) | While clocks disagree, the calendar must allow a start by every one. |
| [keeping-the-guard](keeping-the-guard.md) | A shadow cluster under best-fit bounded the waits. **Superseded** by [a-queue-with-a-promise](a-queue-with-a-promise.md). |
| [waiting](waiting.md) | How long a job may wait for a better place. **Superseded** by [a-queue-with-few-prices](a-queue-with-few-prices.md). |
| [goodput](goodput.md) | Where the first planner's goodput went. **Superseded** by [a-queue-with-few-prices](a-queue-with-few-prices.md). |
| [a-charge-is-dated-by-the-work](a-charge-is-dated-by-the-work.md) | A late record is a correction of the hours in which the work was done. |
| [deciding-a-set-whole](deciding-a-set-whole.md) | A set in several queues neither preempts nor backfills. |
| [one-line-for-a-quota](one-line-for-a-quota.md) | Each tenant has one line for its quota, across pools and reservations. |

## Placement and the network

| page | the decision |
| --- | --- |
| [planning-from-matrices](planning-from-matrices.md) | The planner works from each job's traffic matrix, and learns it by recipe. |
| [mending-the-planner](mending-the-planner.md) | The planner's losses were traced job by job. |
| [planning-on-pods](planning-on-pods.md) | The core is a second tier of the same kind, and only a shortlist of racks is priced. |
| [one-topology](one-topology.md) | One module numbers the links of every tier. |
| [pods-in-real-bytes](pods-in-real-bytes.md) | How a running site gets pods, and how probes number its cores. |
| [more-flows](more-flows.md) | Each start gets the number of flows that loses least, and its library is given a factor. |
| [steering-by-source-ports](steering-by-source-ports.md) | Flows are steered over spines by their source ports, with no hook into switches. |
| [seeing-from-outside](seeing-from-outside.md) | Agents find a job's flows, spines and loop without its help. |
| [rdma-counters](rdma-counters.md) | Which counter each RDMA driver offers. |
| [reporting-traffic](reporting-traffic.md) | One line in a PyTorch job reports who sends to whom. |
| [what-reported-traffic-is-worth](what-reported-traffic-is-worth.md) | Knowing who sends to whom wins nine tenths of what seeing every flow does. |
| [saying-traffic-in-words](saying-traffic-in-words.md) | From users' words to a mesh, and from any matrix back to words. |
| [what-a-recipe-is](what-a-recipe-is.md) | What makes two jobs the same recipe. |
| [rank-order](rank-order.md) | torchrun sorts its servers, so the planned order of ranks was not the real one. |
| [learning-patterns](learning-patterns.md) | A job's unknown pattern was a few chances. **Superseded** by [planning-from-matrices](planning-from-matrices.md). |
| [score](score.md) | What a placement is judged by. **Superseded** by [a-queue-with-few-prices](a-queue-with-few-prices.md). |

## Timing and the tap

| page | the decision |
| --- | --- |
| [cycles](cycles.md) | Which jobs are timed together, where jobs and links form cycles. |
| [drift](drift.md) | A shift does not last, so turns lie on a padded grid. |
| [gate-rule](gate-rule.md) | A skipped turn costs no more than a collision. |
| [gate-budget](gate-budget.md) | A job's gate sets aside any plan that harms it. |
| [gate-cost](gate-cost.md) | The gate waits for no agent, disk or lock. |
| [learning-profiles](learning-profiles.md) | The planner learns a loop without taking noise for news. |
| [timing-around-a-job-with-no-gate](timing-around-a-job-with-no-gate.md) | Neighbours are timed around a job that cannot be held. |
| [watching-the-backward-pass](watching-the-backward-pass.md) | The PyTorch hook holds the backward pass, and never sends gradients itself. |
| [a-tap-in-nccl](a-tap-in-nccl.md) | The tap is found by the library path, knows no rule, and is off until a site has tried it. |
| [finding-the-loop](finding-the-loop.md) | A shim finds a job's loop in its transfers, and asks the gate's rule in advance when it would hold. |
| [pytorch-hook](pytorch-hook.md) | A communication hook held DDP's gradients. **Superseded** by [watching-the-backward-pass](watching-the-backward-pass.md). |

## The agent

| page | the decision |
| --- | --- |
| [launches-and-incarnations](launches-and-incarnations.md) | How the scheduler knows what a server runs, without trusting its disk. |
| [launches-that-never-began](launches-that-never-began.md) | A restarted agent can prove that a launch never began. |
| [holding-jobs-by-cgroups](holding-jobs-by-cgroups.md) | A root agent tracks jobs by cgroups. |
| [proving-a-job-gone](proving-a-job-gone.md) | A slot is freed only on proof that every process of its job is gone. **Partly superseded** by [holding-jobs-by-cgroups](holding-jobs-by-cgroups.md). |
| [what-a-job-can-block](what-a-job-can-block.md) | No job can block its agent. |
| [shares-of-a-server](shares-of-a-server.md) | Each job gets its own cores, memory and devices. |
| [a-trainings-memory-is-fixed](a-trainings-memory-is-fixed.md) | A CPU job never lowers a training's limit. |
| [a-slot-is-one-gpu](a-slot-is-one-gpu.md) | A slot is tied to one GPU's UUID. |
| [each-job-has-its-own-29500](each-job-has-its-own-29500.md) | The kernel gives a job on part of a server its own 29500 and 29400. |
| [confirming-a-time-limit](confirming-a-time-limit.md) | Who confirms a new time limit. |
| [measured-times](measured-times.md) | Dates and charges are what each task's server measured. |
| [what-else-saw-a-task-run](what-else-saw-a-task-run.md) | A fenced server's charge, a second try at a forced save, and why sockets do not show a job's number of flows. |
| [what-a-job-uses](what-a-job-uses.md) | Agents decide which accelerators are unused, and a job is named only on evidence. |
| [output-files](output-files.md) | Who writes a job's output files, and which process failed first. |
| [steps](steps.md) | How a further command runs inside a job. |
| [entering-a-container](entering-a-container.md) | A job in a container keeps its signals, limits and steps. |
| [a-container-for-a-step](a-container-for-a-step.md) | A step's container is kept by a child of the shim, so stops work in it. [Counting public scripts](counting-public-scripts.md) shows what is still refused. |
| [apptainer](apptainer.md) | What a real Apptainer needed. |
| [a-prolog-and-an-epilog](a-prolog-and-an-epilog.md) | A prolog runs on standby, and the next job waits for an epilog at the agent. |
| [the-agent-ends-what-is-overdue](the-agent-ends-what-is-overdue.md) | The agent has its own deadline for a task, whatever its shim is stuck in. |

## Broken hardware

| page | the decision |
| --- | --- |
| [fencing-without-a-person](fencing-without-a-person.md) | When a silent server may be switched off. |
| [fencing-a-rack](fencing-a-rack.md) | A silent rack is switched off only if it is off already, or its jobs have stalled elsewhere. |
| [keeping-a-failed-jobs-servers](keeping-a-failed-jobs-servers.md) | A failed job keeps its sound servers, and the planner prices their replacements. It has each lever's gain under faults. |
| [how-often-to-save](how-often-to-save.md) | Each attempt is advised an interval, which the library corrects by the stalls that it measures. |
| [bad-servers](bad-servers.md) | A server that kills jobs is avoided, on evidence from several users. |
| [gpu-health](gpu-health.md) | Which GPUs are unfit. |
| [leaving-a-sick-server](leaving-a-sick-server.md) | A job leaves a slow or failing server by itself, unless the evidence follows the job. |
| [finding-a-bad-link](finding-a-bad-link.md) | A link is bad if probes wait there for longer than its traffic explains. |
| [telling-a-hang-from-silence](telling-a-hang-from-silence.md) | Missing telemetry is no evidence of a hang. |
| [a-script-after-its-trainer](a-script-after-its-trainer.md) | A script that runs on after its trainer is shown as hung. |
| [witnesses-of-a-fault](witnesses-of-a-fault.md) | Only a job's own servers can blame the hardware. |
| [cuts-that-only-srun-sees](cuts-that-only-srun-sees.md) | The kernel's probes tell a brief cut from a slow shim. **Partly superseded** by [witnesses-of-a-fault](witnesses-of-a-fault.md). |
| [reporting-a-shutdown](reporting-a-shutdown.md) | A server that shuts down reports its jobs' ends first. |
| [doing-nothing-without-evidence](doing-nothing-without-evidence.md) | A guess is shown as one, and ends no job. |
| [say-what-is-known](say-what-is-known.md) | `why` and the dashboard do not word guesses as facts. |
| [what-stays-open-on-servers](what-stays-open-on-servers.md) | Fixes that seemed likelier to hurt than their bugs. |

## Stops and checkpoints

| page | the decision |
| --- | --- |
| [a-limit-beside-a-dead-server](a-limit-beside-a-dead-server.md) | When a trainer under a script can be warned though another server is silent. |
| [holding-the-exit](holding-the-exit.md) | A stop runs no trap, and at a forced end the trainer is held at its exit. |
| [judging-after-save](judging-after-save.md) | `--after-save` is rewritten so that each of its parts counts. |
| [one-procedure-for-every-end](one-procedure-for-every-end.md) | Only a trainer learns of a stop, and an unsafe stop is declined. **Partly superseded** by [holding-the-exit](holding-the-exit.md). |
| [trainers-that-park](trainers-that-park.md) | A trainer saves and parks, so its script cannot take a stop for success. |
| [a-stop-that-can-be-declined](a-stop-that-can-be-declined.md) | A stop is only a proposal until the job accepts it. |
| [evidence-of-a-save](evidence-of-a-save.md) | What shows that a job saved, and who gets the signal. |
| [stopping-a-job](stopping-a-job.md) | An exit code does not say whether a job saved. **Partly superseded** by [trainers-that-park](trainers-that-park.md). |
| [endings-that-misled](endings-that-misled.md) | Three ends of a job that gave wrong answers. |
| [the-last-wrong-results](the-last-wrong-results.md) | Which evidence tells a safe end from an unsafe one, and where there is none. |
| [two-checks-for-frameworks](two-checks-for-frameworks.md) | Two checks decide whether Lightning or the Trainer can resume exactly. |
| [each-rank-loads-its-own](each-rank-loads-its-own.md) | Each rank's load gets what its own save gave. |
| [the-replay-on-blind-scripts](the-replay-on-blind-scripts.md) | On 30 new scripts the replayed step caught nothing that the walk missed. It stays for state that no walk can reach. |
| [one-matching-for-ranks](one-matching-for-ranks.md) | A resume pairs a rank's saved objects with its live ones, one to one, before it writes any. **Superseded** by [each-rank-loads-its-own](each-rank-loads-its-own.md). |
| [errors-in-last-traps](errors-in-last-traps.md) | An early error in a script's last trap takes effect only where the trap would remove a file. **Superseded** by [holding-the-exit](holding-the-exit.md). |
| [one-record-of-saves](one-record-of-saves.md) | One record says what the trainers did, and one function decides on `--after-save`. |

## Slurm, launchers and the command line

| page | the decision |
| --- | --- |
| [slurm-s-commands](slurm-s-commands.md) | Batch scripts, submitit and Hydra run unchanged. |
| [one-table-of-slurm-options](one-table-of-slurm-options.md) | One table says what becomes of each of Slurm's options. |
| [a-guest-in-an-allocation](a-guest-in-an-allocation.md) | A site runs inside Slurm's allocations, and takes only Slurm's word for their end. |
| [srun-has-a-deputy](srun-has-a-deputy.md) | A login node's `srun` has a deputy inside the job. |
| [slurm-on-a-login-node](slurm-on-a-login-node.md) | Outside a job, `srun` only forwards to an `srun` on the job's first server. **Partly superseded** by [srun-has-a-deputy](srun-has-a-deputy.md). |
| [comparing-with-the-newest-slurm](comparing-with-the-newest-slurm.md) | The tests compare with two releases of Slurm. |
| [what-slurms-clients-call](what-slurms-clients-call.md) | `--json` is a subset of Slurm's, and only shims know steps and take signals. |
| [long-scripts](long-scripts.md) | Only a job's first server gets its whole script. |
| [the-submitters-environment](the-submitters-environment.md) | A job gets its submitter's environment. |
| [launchers](launchers.md) | A launcher starts once a server, so that a job trains one model. |
| [doubts-about-launchers](doubts-about-launchers.md) | Where a script's launcher is in doubt, submission asks. |
| [one-world](one-world.md) | Jobs that trained separate copies were failed. **Partly superseded** by [doubts-about-launchers](doubts-about-launchers.md). |
| [the-last-wrong-answers](the-last-wrong-answers.md) | A script's end, a wrong clock, an old disk, foreign RDMA, sorted names and `MASTER_ADDR`: what was mended, and what was not. |
| [command-line-start-up](command-line-start-up.md) | Commands import only what they need. |
| [one-wheel-with-extras](one-wheel-with-extras.md) | One wheel has an extra for each role. |
| [operating-a-cluster](operating-a-cluster.md) | What an operator sees, at a bounded cost. |
| [pmix-through-srun](pmix-through-srun.md) | The site's libpmix runs as a step on each node, and `srun` carries its exchanges. |
| [dashboard](dashboard.md) | The dashboard is plain JavaScript over the same API. |
| [dashboard-logs-and-outages](dashboard-logs-and-outages.md) | What the dashboard shows of long logs, silent servers and a lost quorum. |
| [how-a-set-ends](how-a-set-ends.md) | A set ends in one entry, and a step that is cut short never succeeds. |

## Security

| page | the decision |
| --- | --- |
| [credentials-and-attacks](credentials-and-attacks.md) | Everyone has a certificate, and a stolen server's is worth little. |
| [revoked-jobs](revoked-jobs.md) | A revocation holds the jobs that it voids. |
| [sealing-environments](sealing-environments.md) | Environments are sealed by a key that no backup holds. |
| [one-user-against-the-rest](one-user-against-the-rest.md) | A user is limited by the time that they cost a replica. |
| [attacking-our-own-tls](attacking-our-own-tls.md) | The bounds on handshakes and floods. |

## The simulator, the lab and the tests

| page | the decision |
| --- | --- |
| [the-simulator-runs-the-state-machine](the-simulator-runs-the-state-machine.md) | The simulator uses the scheduler's own state machine. |
| [simulator-short-cut](simulator-short-cut.md) | One simulated loop stands for several. |
| [faults-in-the-simulator](faults-in-the-simulator.md) | How hardware breaks in the simulator. |
| [cassini-baseline](cassini-baseline.md) | How the paper's method was read, as a baseline. |
| [tuned-slurm-and-varied-sites](tuned-slurm-and-varied-sites.md) | The baseline is the best Slurm setting for each site. |
| [importing-logs](importing-logs.md) | What an import assumes about a log. |
| [readers-that-drop-nothing](readers-that-drop-nothing.md) | An import accounts for every line. |
| [one-reader-of-tables](one-reader-of-tables.md) | An import gives jobs their real sizes and pools. |
| [lab-without-root](lab-without-root.md) | The lab needs no root, and leaves nothing behind. |
| [lab-network](lab-network.md) | Real TCP is made to share links as the model does. |
| [simulating-the-replicas](simulating-the-replicas.md) | The production replicas and agents run on simulated time, and each seed replays. |
| [a-stream-in-which-features-meet](a-stream-in-which-features-meet.md) | Each seed uses a few features heavily, and every pair must meet. |
| [a-generator-of-commands](a-generator-of-commands.md) | Random streams of every command, and what they find in 0.3. |
| [fault-testing](fault-testing.md) | The promises are judged from outside real processes. |
| [trainings-under-faults](trainings-under-faults.md) | The fault run's jobs are scripts around trainers. |
| [a-quick-ci](a-quick-ci.md) | CI and the fault run share the machine's cores. |
| [layout-and-names](layout-and-names.md) | The code's layout and words. |

## Records of runs

These measure or check one commit, and tell of failed runs too. [Results](../docs/results.md) and [scale](../docs/scale.md) have the current figures.

| about | pages |
| --- | --- |
| Goodput | [where-the-gpus-time-goes](where-the-gpus-time-goes.md), [goodput-of-release-0.3](goodput-of-release-0.3.md), [results-with-meshes](results-with-meshes.md), [results-on-real-logs](results-on-real-logs.md), [baselines-and-the-limit](baselines-and-the-limit.md), [baseline](baseline.md) |
| Real bytes | [meshes-in-real-bytes](meshes-in-real-bytes.md), [results-on-kernel-ecmp](results-on-kernel-ecmp.md), [lab-results](lab-results.md) |
| Scale | [operating-a-full-site](operating-a-full-site.md), [a-full-site-in-everyday-use](a-full-site-in-everyday-use.md), [peak-on-separate-machines](peak-on-separate-machines.md), [peak-under-everyday-load](peak-under-everyday-load.md), [scale-results](scale-results.md), [scale-against-others](scale-against-others.md), [a-long-wait-at-scale](a-long-wait-at-scale.md), [cost-of-the-fixes](cost-of-the-fixes.md) |
| The promises, from outside | [second-checks-of-0.6](second-checks-of-0.6.md), [scripts-of-earlier-releases](scripts-of-earlier-releases.md), [the-promises-of-0.5](the-promises-of-0.5.md), [checks-of-the-work-on-limits](checks-of-the-work-on-limits.md), [first-checks-of-0.6](first-checks-of-0.6.md), [the-last-checks-of-0.5](the-last-checks-of-0.5.md), [checking-hooks-and-guests](checking-hooks-and-guests.md), [checking-sets-and-no-kill](checking-sets-and-no-kill.md), [checking-relays-and-readers](checking-relays-and-readers.md), [checking-release-0.5](checking-release-0.5.md), [checking-release-0.4](checking-release-0.4.md), [checking-release-0.3](checking-release-0.3.md), [checking-ranges-and-relays](checking-ranges-and-relays.md), [checking-failures-from-outside](checking-failures-from-outside.md), [checking-stops-by-contract](checking-stops-by-contract.md), [checking-the-fixes-a-fourth-time](checking-the-fixes-a-fourth-time.md), [checking-the-fixes-a-third-time](checking-the-fixes-a-third-time.md), [checking-the-fixes-again](checking-the-fixes-again.md), [checking-the-fixes](checking-the-fixes.md), [checking-the-fine-print](checking-the-fine-print.md) |
| Single features | [testing-the-tap](testing-the-tap.md), [recipes-under-faults](recipes-under-faults.md), [a-check-of-the-new-ends](a-check-of-the-new-ends.md), [framework-stops-second-check](framework-stops-second-check.md), [framework-stops-blind-count](framework-stops-blind-count.md), [counting-public-scripts](counting-public-scripts.md) |
| Reviews | [reviews](reviews.md), [leads-on-isolation](leads-on-isolation.md), [leads-on-operating](leads-on-operating.md), [leads-on-saved-data](leads-on-saved-data.md), [leads-on-stops](leads-on-stops.md), [leads-on-the-queue](leads-on-the-queue.md) |
| First days | [a-slurm-users-first-day](a-slurm-users-first-day.md), [an-outsiders-first-day](an-outsiders-first-day.md), [a-newcomers-half-hour](a-newcomers-half-hour.md) |
| Changed and flaky tests | [changed-tests-for-0.5](changed-tests-for-0.5.md), [changed-tests-for-0.4](changed-tests-for-0.4.md), [changed-fault-tests](changed-fault-tests.md), [when-a-job-may-be-forgotten](when-a-job-may-be-forgotten.md), [tests-that-fail-by-chance](tests-that-fail-by-chance.md), [two-tests-on-a-starved-core](two-tests-on-a-starved-core.md) |
