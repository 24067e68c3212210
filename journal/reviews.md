# Independent reviews

Each section is one review, by somebody who wrote none of the code. Earlier rounds found 11 bugs, then
16, then 9.

## The agent, the store, the API and fencing

Reviewed against P1 to P13 and [security](../docs/security.md): all that changed since 140f085 in the
agent, the store's members, the log, compaction, restores, the API's limits and automatic fencing.
The store, the API and fencing were read, and not attacked with new faults.

**4 bugs that break a promise.** Each is fixed, and has a test that failed before.

1. P2, P3: a second agent of one server started beside the first if it had another `--data` folder,
   and registered without the first one's jobs. The lock had moved from the server to the folder.
   There is now one for each.
2. P1, P9: a launch can now be withdrawn and run elsewhere, but a restore did not allow for that. A
   job that was starting in the backup was shown as `failed` or `cancelled` while it ran, and one that
   had failed could not be cancelled. It is now held.
3. P3: a killed keeper's fresh fork could join its cgroup between the look that found it empty and
   its removal, and run on freed slots. The window is tiny, and the test forces it.
4. P2, P3: an agent with a new data folder did not wait for a keeper of the last agent that had yet
   to write its entry. The test holds that keeper's lock.

**2 other bugs.**

1. Fixed: a new agent could take a keeper's fork for the keeper, while the fork was joining its cgroup.
2. Open, and costs only time: a request to add a learner may arrive after its replica has finished a
   later join. The next replica to join then waits 30 s, and undoing that join removes a healthy
   voter, which can cost the quorum until the members found a generation. It was seen in the model
   alone, in 2 of 120 runs of three members. Removing just the learner is not safe, since a removal
   of the voter may be on its way.

The reproductions of issue 12 for these parts no longer show their defects. Hostile numbers in a gate's
file broke neither the protocol nor the planner, in 3,000 random runs.

**Tests that had been replaced.**

| test | verdict |
| --- | --- |
| P7 keeps two runs of a rank apart | As strict: it applies only where P2 has been broken or waived. |
| P2 allows an attempt after a release | Tightened: a later release, or a full disk, had excused the attempt too. |
| the probe looks at 200 earlier attempts | Tightened: it looks at all, and every job now takes the locks. |
| the store's model | Was weaker: 20 seeds at the old rate of crashes, for 60, and 20,000 steps to heal, for 1,000. That hid the open bug. Both are back, and that one case is named. |
| gradients with and without turns | Was weaker: three checks are back (gradients are not zero, there are several buckets, unused parameters with accumulation). |
| the slowest rank | Was weaker: of two ranks the slow one was also the last. It is the middle of three again. |
| the guard, with 20 jobs | As strict: the guard is defined for classes of 20, and a new test holds that edge. |
| documents may name `--no-...` | As strict: only those that a command really has. |

## Stops, restarts, bad servers and the gate

Reviewed against P1 to P13, and the promise that no plan costs a job over 5 points: all that changed
since 140f085 in the scheduler's core, its conversation with the planner, telemetry and the gate.
`take_turns`, the call that says when to save, hung jobs and recipes were read, and not attacked.

**1 bug that breaks a promise.** It is fixed, and has a test that failed before.

1. A plan could cost a job 42 points. While one host writes a checkpoint, the others wait inside their
   burst, and their gates took that for the cost of running free. They then accepted a period of twice
   the loop, and their holds taught the first host the same. Only stalls in compute had been left out,
   and the budget's tests had one host. A stall is now told by the length of the whole loop, which
   all hosts see alike.

**7 other bugs.** The last five are the planner's, and were open when this was written.

1. Fixed: after another user's single crash on a server, one user could set it aside again and again,
   for up to a day at a time.
2. Fixed: when the applier refused a stop, the room stayed kept, and its servers idle, for 30 minutes.
3. After a refused stop the planner takes the job for ended, and crashes when it does end.
4. Every failure and cancellation is learned as a save, so stops look cheaper than they are.
5. A start that is handed back is learned as a run of one second.
6. The room for a job that is itself being moved is logged only once the job has left, so a change
   of leader while it saves loses the room. This was found by reading.
7. `why` tells a small job that the free accelerators are in pieces that it cannot use, when they are
   kept as room for another job.

The core and the real planner were also driven together with random stops, cancellations, drains,
crashes and changes of leader. That found the second and third bugs. With those mended, the planner
and the log agreed after every step of 268 runs with 3,591 stops, and every job ended.

In the lab the planner stopped jobs for a higher priority, and to make room. The room outlived a
change of leader in both. The `sleep` of issue 12 no longer slows its neighbour: 38 steps in 15 s
alone, and 37 beside it.

`jobs_lost_to_bad_server` counts small jobs again, and so **misses its target**. To meet it, a server
would have to start three jobs at a time and make the others wait. That delays every burst, and helps
only against jobs that fail within the wait, as the benchmark's do and real ones seldom would.

**Tests that had been replaced.**

| test | verdict |
| --- | --- |
| the planted bug `no-probe` | As strict for the checker. But nothing failed any more if only the probe was removed, so that now has a test of its own. |
| a fence through either replica; fences after a silence | Stricter: no replica may fence a connected server. |
| the scale run's rule for forgotten jobs | Was weaker: of 500 uneven users, the busiest had to keep only 154 jobs. It now must also keep what the others leave unused. |
| `drained` read from its own field | As strict. |
| three tests that use tenants which exist | As strict: each still fails for the reason that it did. |

## The planner

An independent review of the rewritten planner found **10 bugs that break a promise or a stated rule,
and 4 others**. Four of the five that the last section left open are among them. All are mended, the
fifth too, and each of the ten has a test.

1. Asking `why` of a job that waited for a better fit killed the planner: a NumPy number in the answer.
2. A refused stop crashed it when the job ended.
3. A job whose room could never be ready waited 30 minutes, even beside idle servers.
4. A high priority could wait for a better fit while lower ones refilled every hole.
5. A job that had to avoid the only idle server kept the planner busy for ever.
6. A small job behind 1,000 others waited beside a slot that was kept for nobody.
7. One user could turn what was believed of another's recipe from ring to all-to-all, by teaching the
   planner that recipes mean nothing. Trust is now kept for each user.
8. A priority job of one accelerator stopped eight jobs, and four small ones stopped a whole cluster.
9. A stopped job went to the back of the queue if any older job was waiting.
10. A moved job's room was not in the log while it saved.

The others: every ending was learned as a save; stops for a priority came late, or never if there were
many; a resumed job was given its whole time limit again; and 150,000 jobs held by a quota made one
decision take 7 s. That last is now 0.14 s, but each idle call still walks past them.

## Evidence of a save, broken links and format versions

Reviewed against P1 to P13: all that changed since bd2459a in the agent, saving in the gate, the store,
the scheduler's core and API, the site's files and the importer. Stops and upgrades were attacked in the
lab, and the CSV reader with 1,500 damaged files. The rest was read.

**6 bugs that lose work or give a wrong answer.** Each is fixed, and has a test that failed before.

1. An agent of another format version counted as silent, so an upgrade could switch off a healthy server
   with its jobs. In the lab it did. A handshake now begins the silence anew. That needs no word from the
   agent, and so works with any release.
2. With `torchrun train.py && publish`, a server that heard of a stop late published half a model: in 8
   stops of 8, with its agent held for 0.1 to 10 s. One process now waits at its exit for its own signal,
   and none of 8 did. A job with a handler of its own is still open to this, as [the page](../docs/stops.md) says.
3. With `--signal INT` every bash script went on to its next command.
4. If a trainer left in the 0.1 s between the pausing of its script and its signal, the script stayed
   paused until the save limit. A good save was then shown as killed, and its recipe was spared.
5. A job that was stopped while it started, and whose script had a trap, never got its signal. It
   trained until its save limit, and was killed.
6. A healthy server was blamed for its dead peer, if its exit was heard first. Blame now waits for the
   end of the attempt, so a gang that is slow to leave delays it by its grace period.

**3 others.**

1. Fixed: the store's supervisors had no format version.
2. The page on stops promised too much: a script does go on after a trap that does not exit, and a
   wrapper that is no shell is not paused. It now says so.
3. Open: an agent cannot be restarted while its write of a plan is stuck behind a job's lock. Writing
   through a mapping would need no such lock. But making the mapping takes another that a job can contend
   for, while the agent's own memory map is locked, and so might stall the whole agent. It was left out.

Two costs were left as they are. A job with no handler holds its slots for its save limit, since it looks
just like one that is still starting. And where no recipe is repeated, a [bad server](bad-servers.md)
costs over twice the jobs that it did. A test job would help only if it failed there, and an operator who
has such a command has the health check.

**Tests that had been replaced.**

| test | verdict |
| --- | --- |
| P2 allows an attempt that was handed back | Was weaker: any three bad ends on the server excused it, cancellations too. The agent's audit must now also show that it refused that very attempt. Handing back is within the promise, since no task began. |
| the store's model, with a leader and links | About as sharp. In 2,400 seeds, four planted faults were caught 55, 73, 150 and 1,182 times before, and 52, 72, 120 and 1,184 times now. |
| `stop-for-priority` has its own recipe | It asserts the same, but could hide a good save that is shown as failed. A checker now looks for that in every schedule. |
| `sleep` and exit code 255 no longer count as saves | As strict: the rule changed, and both cases are now tested under the new one. But the planted belief in exit codes no longer reached the code that judges a stop. It does again. |
| the bytes of a framework's loop | Was weaker: 256 bytes either way. It is exact again, with the framework's own small collectives. |

## The planner with traffic matrices

**4 defects, all fixed.** None gave a wrong placement.

1. The front of the queue had no bound, since any user has 1,001 priorities for each size. With 100,000
   jobs of 300 sizes, a decision took 2 to 4 s at 10 priorities and 4 to 6 s at 1,000. The front now
   has 4,096 jobs, and a decision takes 0.2 to 0.4 s.
2. The caches of matrices counted entries, not their size. Each new all-to-all mesh of 1,024 servers
   kept 3 MiB after its job had gone: 918 MiB after 250, and growing. The pairs in memory are now
   counted, and the same run levels off at 442 MiB.
3. A waiting job kept each offer that it was priced for, at 8 bytes a rack, for half an hour. It now
   keeps a digest. This was found by reading, and was not measured.
4. The speed of a job over more than 256 racks was remembered with racks confused. It is now left out.

**Looked for and not found.** 1,076 random sites of 70 events each gave no crash and no decision over
2 s. They had racks of 0 to 256 servers, up to 256 spines and 64 flows a pair, dead links, and shares
and reports from 0 to absurd, with NaN among the flows. Nor did 2,213 more crash with Numba's bounds checks on. The
allowance for pricing held up no job in the queues that were built to exhaust it. 10,000 recipes of the
greatest size weigh 75 MiB.

**Left open.** The first placement of a job of 4,093 servers, on racks of 256 with 256 spines, takes
3.5 s. Jobs that still wait keep their matrices, which only the length of the front bounds. And a job
whose own flows share a link in every loop has the slowed loop as its profile: 540, 580 and 660 ms for
a true 500, at 0.6, 0.7 and 0.9 of a link. The loops inferred for placing it were 462, 490 and 544 ms.
One place gives only a bound on a job's rate, so neither is within 2% there.

## Arrays, dependencies, pools and fair share

Reviewed against P1 to P16: all that changed since 0e53f0e in the scheduler, the model and the planner's queue.
Arrays, dependencies, holds, updates and exclusions were attacked. Fair share, quotas across pools, spare slots, uptime
and the dashboard's cancel were only read.

**12 bugs, of which 5 break a promise or a stated rule.** Each is fixed, and has a test that failed before.

1. One held array could take all the room in the queue, and every other user was then refused. The rule that leaves
   as much free as a user holds had not counted the submission itself, which used to be small.
2. P14: one `why` read the exclusions of every waiting job. With 20,000 that took 12 s, and at 20 s a planner is taken to
   have hung, so one user could have had best-fit stand in. It now takes 0.03 s. Best-fit read them all too.
3. P14: if a limit was shortened between the decision to start a job and its entry, the planner kept the old one
   for the whole run. A job was promised 30 days where limits gave an hour.
4. A cancellation by state had no idempotency key, so a late try could cancel a job that the first had spared.
5. An array's elements gathered age outside the queue, behind others whose priority their user had lowered. They
   could then pass everybody.

The other seven:

1. A higher priority did nothing for an element beyond the first hundred.
2. An element that failed while its array was held avoided that server for good.
3. A user who used up their pace of changes had an operator's hold of their array refused too.
4. One entry could end any number of arrays whose elements all had records, by cancellations or by one failed
   dependency. A user has room for about 110,000 such elements, and 10,000 take up to 160 ms.
5. Each new name of an array was kept in the history of every element, forty times over, and was not counted as room.
6. Nor was a dependency that named one job 4,000 times.
7. The front of the queue can have more lists of exclusions than the planner remembered. With three open tenants that had
   quotas, one user made every decision take 2 s, and with twelve 5.6 s. After the first, they now take 0.02 and 0.11 s.

**Looked for and not found.** 150 random runs of 450 commands each, with restores and a history of a few jobs, had no entry
that raised, no replica that differed after a snapshot, and no job that never ended. Ten are in `make test`. No route
showed or changed another user's job.

**Tests that had been replaced.**

| test | verdict |
| --- | --- |
| the simulation's P14 allows for refused starts, with sweeps and pools | Was weaker. The planner now [mends such a promise](breaking-the-latest-start.md#a-promise-that-counted-a-refused-start), and the checker requires that in every load. |

## Steps, limits, containers and batch scripts on the servers

Reviewed against P1 to P14 and [security](../docs/security.md): all that changed since 0e53f0e in the agent, the shim, the
client's steps, Slurm's commands and the replicas' relay of steps. A root agent was attacked from an ordinary account.
Containers, devices, memory and the relay were read, and not attacked with anything new.

**9 bugs, of which 4 break a promise.** Each was reproduced, is fixed, and has a test that fails without the fix. The 18 s,
the 0.8 s and the agent's crash below were seen by calling the function, and not on a running cluster.
[Another page](what-a-job-can-block.md#the-shim) has the options and figures for the first two and for the port.

1. P14: a job could put off its time limit, by making orphans faster than its shim reaped them.
2. P14: a job could pause the process that looks at its checkpoint, and then outlived its save limit for good. That process was
   also outside its limits. This one is older than 0e53f0e.
3. P13: a script with `--output` that was told to save while it started was killed at its save limit, and shown as too late. Its `tee`
   had inherited the shim's blocked signals, and so was taken for a trainer that waits for one.
4. P1: a job could leave the steps' port unusable, and so fail another user's job that followed it.

The other five:

1. A batch script's first line could hold the agent in a regular expression for 18 s. A server counts as silent after 6 s.
2. A neighbour could keep a job from starting steps, by flooding its port. That is still open for jobs of several servers.
3. A request for one rank's log could hold a replica's thread for 0.8 s, while it looked for torchrun in a hostile command. It now splits
   16,384 letters at most. Clients look at all of it, and name the answer in the job.
4. A job could make its shim leak terminals without limit.
5. A deep folder with the name of a batch script's crashed whoever removed it: the shim, or, if a login had made it, the agent.

**Looked for and not found:** a way to root or to another's job, a file written as root at a path that a user chose, a way round
the launcher, and two attempts at once.

**Tests that were changed.** The attacks on a shim's listener now connect to its Unix socket, as root. They send and assert the same.

**Count of rounds so far:** 11, 16 and 9; then 4, 1 and 10 in three parts of one round; then 6; then 4; then 12, with 5
against a promise; then 9, with 4 against a promise. So the next round should be expected to find more.
