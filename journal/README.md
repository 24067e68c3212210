# The journal

Each page is one design decision: the problem, each option with its numbers, and what failed. Pages tell of their
own time, so [the manual](../docs/README.md) prevails, and some things have been [renamed](renamed.md).
[bugs/](bugs) has a page for each bug. These are the decisions that matter most.

| page | the decision |
| --- | --- |
| [one-guarded-write](one-guarded-write.md) | One conditional write is both the log's append and the election. There are no leases or watches. |
| [never-restart-from-a-disk](never-restart-from-a-disk.md) | A store member that has stopped comes back empty, since a rolled-back disk looks like a sound one. |
| [score](score.md) | What a placement is judged by. |
| [cycles](cycles.md) | Which jobs are timed together, where jobs and links form cycles. |
| [drift](drift.md) | A shift does not last, so turns lie on a padded grid. |
| [gate-budget](gate-budget.md) | A job's gate sets aside any plan that harms it. |
| [watching-the-backward-pass](watching-the-backward-pass.md) | The PyTorch hook holds the backward pass, and never sends gradients itself. |
| [finding-the-loop](finding-the-loop.md) | A shim finds a job's loop in its transfers, and asks the gate's rule in advance when it would hold. |
| [testing-the-tap](testing-the-tap.md) | Eight bugs where the tap met older features, what held under faults, and what is left. |
| [a-tap-in-nccl](a-tap-in-nccl.md) | The tap is found by the library path, knows no rule, and is off until a site has tried it. |
| [planning-from-matrices](planning-from-matrices.md) | The planner works from each job's traffic matrix, and learns it by recipe. |
| [planning-on-pods](planning-on-pods.md) | The core is a second tier of the same kind, and only a shortlist of racks is priced. |
| [steering-by-source-ports](steering-by-source-ports.md) | Flows are steered over spines by their source ports, with no hook into switches. |
| [a-queue-with-a-promise](a-queue-with-a-promise.md) | The first job in the queue has a latest start, and the planner is free within that. |
| [why-the-guard-broke](why-the-guard-broke.md) | An overdue job counts on whole jobs, loans go by claims, and a stop pays for the waits that it causes. |
| [leftovers-that-all-refuse](leftovers-that-all-refuse.md) | The longer servers have stood idle beside a queue, the poorer a place any job accepts on them. |
| [goodput-of-release-0.3](goodput-of-release-0.3.md) | Every aim for goodput beside its result. |
| [where-the-gpus-time-goes](where-the-gpus-time-goes.md) | Every loss on sites with teams, beside the limits. |
| [when-a-stop-pays](when-a-stop-pays.md) | When it pays to stop a job and move it. |
| [how-often-to-save](how-often-to-save.md) | Each attempt is advised an interval, which the library corrects by the stalls that it measures. |
| [a-range-of-sizes](a-range-of-sizes.md) | A job keeps the size at which it first ran, unless its user says that it can resume at any. |
| [ranges-of-sizes-in-the-planner](ranges-of-sizes-in-the-planner.md) | Behind a deep queue a job competes at the size that fits. Emptying servers pays, and an early stop hardly does. |
| [launches-and-incarnations](launches-and-incarnations.md) | How the scheduler knows what a server runs, without trusting its disk. |
| [proving-a-job-gone](proving-a-job-gone.md) | A slot is freed only on proof that every process of its job is gone. |
| [fencing-without-a-person](fencing-without-a-person.md) | When a silent server may be switched off. |
| [keeping-a-failed-jobs-servers](keeping-a-failed-jobs-servers.md) | A failed job keeps its sound servers, and the planner prices their replacements. It has each lever's gain under faults. |
| [leaving-a-sick-server](leaving-a-sick-server.md) | A job leaves a slow or failing server by itself, unless the evidence follows the job. |
| [finding-a-bad-link](finding-a-bad-link.md) | A link is bad if probes wait there for longer than its traffic explains. |
| [slurm-on-a-login-node](slurm-on-a-login-node.md) | Outside a job, `srun` only forwards to an `srun` on the job's first server. |
| [fencing-a-rack](fencing-a-rack.md) | A silent rack is switched off only if it is off already, or its jobs have stalled elsewhere. |
| [time-that-cannot-jump](time-that-cannot-jump.md) | The log counts its own time, so no wall clock can break a promise. |
| [one-procedure-for-every-end](one-procedure-for-every-end.md) | Only a trainer learns of a stop, and an unsafe stop is declined. |
| [a-container-for-a-step](a-container-for-a-step.md) | A step's container is kept by a child of the shim, so stops work in it. [Counting public scripts](counting-public-scripts.md) shows what is still refused. |
| [cuts-that-only-srun-sees](cuts-that-only-srun-sees.md) | The kernel's probes tell a brief cut from a slow shim. |
| [the-last-wrong-results](the-last-wrong-results.md) | Which evidence tells a safe end from an unsafe one, and where there is none. |
| [a-record-for-each-attempt](a-record-for-each-attempt.md) | An attempt has a row for each task, and its outcome is one function of them. |
| [old-formats](old-formats.md) | All that opens a released format lives in one folder. |
| [a-year-of-history](a-year-of-history.md) | Finished jobs move to SQLite, and a hash chain tells which disks hold them. |
| [jobs-without-gpus](jobs-without-gpus.md) | Trainings are placed as if there were no CPU jobs, which get what no training holds. |
| [what-a-job-uses](what-a-job-uses.md) | Agents decide which accelerators are unused, and a job is named only on evidence. |
| [hearing-of-finished-jobs](hearing-of-finished-jobs.md) | The log holds only how far through the history the site's command has got. |
| [more-flows](more-flows.md) | Each start gets the number of flows that loses least, and its library is given a factor. |
| [a-hundred-real-shims](a-hundred-real-shims.md) | A stopped job's shims keep to their neighbours as they leave. |
| [porters](porters.md) | TLS is ended in processes beside the replica. |
| [relays](relays.md) | The log names the relay that holds an agent, so a lost replica costs no connection. |
| [time-at-peak](time-at-peak.md) | Where the time goes at 100,000 servers, beside its limits, and how 100,000 real agents fit on one machine. |
| [telemetry-in-the-relays](telemetry-in-the-relays.md) | Two relays or proxies keep each job's loops and use, and replicas poll for what has changed. |
| [sets](sets.md) | Ordinary jobs start together by one decision, and wait in one queue at a time. |
| [presence-by-relay](presence-by-relay.md) | Relays keep their agents through an outage and vouch for them, and one command reports for many servers. |
| [when-a-server-has-room](when-a-server-has-room.md) | The promise is worked out again only for servers that have changed. |
| [warm-planners](warm-planners.md) | A follower's planner is kept as a briefing would leave it, and an added server is a fact. |
| [starting-at-peak](starting-at-peak.md) | Snapshots fall due by the time that the log takes to replay, and a briefing gets half of a busy thread. |
| [simulating-the-replicas](simulating-the-replicas.md) | The production replicas and agents run on simulated time, and each seed replays. |
| [pods-in-real-bytes](pods-in-real-bytes.md) | How a running site gets pods, and how probes number its cores. |
| [checking-failures-from-outside](checking-failures-from-outside.md) | An independent check of kept servers, rack fences and the history, with every run. |
| [checking-ranges-and-relays](checking-ranges-and-relays.md) | An independent check of ranges, CPU jobs, the calendar and relays, with every run. |
| [checking-release-0.3](checking-release-0.3.md) | The fault run and the outside check before the release: every run and violation, what each cluster costs, and the changes of the harness. |
| [checking-release-0.4](checking-release-0.4.md) | Each pass of testing: its runs, the bugs found, mended and caused by fixes, the leads, and what the fixes cost. |
| [changed-tests-for-0.4](changed-tests-for-0.4.md) | A second reader's verdict on each test that a fix changed. |
| [a-generator-of-commands](a-generator-of-commands.md) | Random streams of every command, and what they find in 0.3. |
| [recipes-under-faults](recipes-under-faults.md) | The manual's recipes, struck at random moments. |
| [errors-in-last-traps](errors-in-last-traps.md) | An early error in a script's last trap takes effect only where the trap would remove a file. |
| [one-matching-for-ranks](one-matching-for-ranks.md) | A resume pairs a rank's saved objects with its live ones, one to one, before it writes any. |
| [what-stays-open-on-servers](what-stays-open-on-servers.md) | Fixes that seemed likelier to hurt than their bugs. |
| [what-a-restore-forgets](what-a-restore-forgets.md) | A release names a forgotten size, and no job leaves for the calendar by one replica's clock. |
| [placing-borrowers](placing-borrowers.md) | Borrowers are a layer that owners do not see. Which start, whom an owner evicts, and what each rule gains. |
| [loans](loans.md) | An owner claims its borrowers' slots in the log, and the entry that frees the last of them starts it. |
| [the-calendar](the-calendar.md) | A job starts on reserved servers only if it can be gone in time, and nothing that runs is killed for them. |
| [what-condemns-a-disk](what-condemns-a-disk.md) | Only Hocket's own reading of a disk can call it damaged, and never a program's failure. |
| [old-logs-by-the-old-release](old-logs-by-the-old-release.md) | An old log is replayed by the packed release that wrote it, and records have one migration. |
| [measured-times](measured-times.md) | Dates and charges are what each task's server measured. |
| [witnesses-of-a-fault](witnesses-of-a-fault.md) | Only a job's own servers can blame the hardware. |
| [reporting-a-shutdown](reporting-a-shutdown.md) | A server that shuts down reports its jobs' ends first. |
| [doing-nothing-without-evidence](doing-nothing-without-evidence.md) | A guess is shown as one, and ends no job. |
| [adopting-forgotten-jobs](adopting-forgotten-jobs.md) | A job that a restore forgot comes back from its sealed ticket, as an ordinary job. |
| [sealing-environments](sealing-environments.md) | Environments are sealed by a key that no backup holds. |
| [a-trainings-memory-is-fixed](a-trainings-memory-is-fixed.md) | A CPU job never lowers a training's limit. |
| [each-job-has-its-own-29500](each-job-has-its-own-29500.md) | The kernel gives a job on part of a server its own 29500 and 29400. |
| [every-clock-must-allow-it](every-clock-must-allow-it.md) | While clocks disagree, the calendar must allow a start by every one. |
| [the-planner-follows-records](the-planner-follows-records.md) | The planner is told changed records, on the leader as on followers. |
| [where-to-run-and-when-to-leave](where-to-run-and-when-to-leave.md) | One list of filters says where a job may run, and one table who must leave. |
| [a-stream-in-which-features-meet](a-stream-in-which-features-meet.md) | Each seed uses a few features heavily, and every pair must meet. |
| [holding-the-exit](holding-the-exit.md) | A stop runs no trap, and at a forced end the trainer is held at its exit. |
| [the-replay-on-blind-scripts](the-replay-on-blind-scripts.md) | On 30 new scripts the replayed step caught nothing that the walk missed. It stays for state that no walk can reach. |
| [judging-after-save](judging-after-save.md) | `--after-save` is rewritten so that each of its parts counts. |
| [each-rank-loads-its-own](each-rank-loads-its-own.md) | Each rank's load gets what its own save gave. |
| [doubts-about-launchers](doubts-about-launchers.md) | Where a script's launcher is in doubt, submission asks. |
| [one-reader-of-tables](one-reader-of-tables.md) | An import gives jobs their real sizes and pools. |
| [comparing-with-the-newest-slurm](comparing-with-the-newest-slurm.md) | The tests compare with two releases of Slurm. |
| [dashboard-logs-and-outages](dashboard-logs-and-outages.md) | What the dashboard shows of long logs, silent servers and a lost quorum. |
| [what-else-saw-a-task-run](what-else-saw-a-task-run.md) | A fenced server's charge, a second try at a forced save, and why sockets do not show a job's number of flows. |
| [the-last-wrong-answers](the-last-wrong-answers.md) | A script's end, a wrong clock, an old disk, foreign RDMA, sorted names and `MASTER_ADDR`: what was mended, and what was not. |
| [whom-a-priority-stops](whom-a-priority-stops.md) | An urgent job takes quota too, from the lowest priority first, and beside other urgent jobs. |
| [room-in-whole-segments](room-in-whole-segments.md) | Counting only whole segments gains a point on NVLink racks, and lengthens some waits. |
| [a-lane-for-small-jobs](a-lane-for-small-jobs.md) | Where small jobs are few, large ones leave them some servers. That halves the guard's breaches. |
| [steps-left](steps-left.md) | A trainer can say when it will end. With stops that gains little goodput. |
| [what-reported-traffic-is-worth](what-reported-traffic-is-worth.md) | Knowing who sends to whom wins nine tenths of what seeing every flow does. |
| [indexes-for-readers](indexes-for-readers.md) | Reads come from indexes that entries mark as stale, and an array stays ranges through a restore. |
| [checking-sets-and-no-kill](checking-sets-and-no-kill.md) | What reading the last changes to sets, loans and `--no-kill` found, and verdicts on three changed tests. |
| [checking-relays-and-readers](checking-relays-and-readers.md) | An independent check of vouching relays, indexes, loans and sets: every run, what reading found, and verdicts on changed tests. |
