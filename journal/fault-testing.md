# Fault testing

The promises had been argued, and checked in simulation, by those who wrote the code. This is the
independent check: real processes, judged only by what can be seen from outside.
[The method](../tests/faults/README.md) is in the docs. This page has the choices, what was found,
and the numbers.

## Choices

**Judging a paused process.** Start and exit times are not enough for "no slot holds two jobs". A
killed process writes no exit, and a paused one writes nothing, so the two look alike. Each process
now locks a file for each of its slots. The kernel holds the lock through a pause, and until the
last child is dead. The next process on the slot writes down whether it got the lock.

**A job of our own.** The emulated job sends real bytes, and its ranks must meet. That is too heavy
for ten thousand jobs, and a lost rank would hang the others, which hides a stall that is Hocket's.
The probe loops through the real gate and sends nothing. So these runs say nothing about speed.

**Partitions in two ways.** Between replicas, a router drops packets. That needs no rules beyond
`ip rule`, and reaches etcd's own connections. But a dropped packet cannot be chosen by what it says,
and schedules 4 to 6, 8 to 10 and 12 need just that. So agents go through a relay that ends TLS and
reads the frames.

**Tripwires.** "Between the commit and the reply" is a few lines of code. No signal from
outside lands there on purpose. The nodes are started through a wrapper that patches five points,
at which they kill or pause themselves. Production code has no switch for any of this.

**Linearizability without a search.** A job only moves forward, and the log's position only rises.
So it is enough that no answer shows less than one that came back before it was asked. That takes
one sort.

**A schedule must prove that it happened.** Each step waits for evidence, and a run fails if a
schedule never gets there. This paid at once: see the mistakes below.

## What it found

No run has shown a job lost to a crash, a rank started twice, a shared slot, or an old epoch or
version accepted. It found four bugs.

| | what happened | found by | fix |
| --- | --- | --- | --- |
| P11 | With only the leader's clock two hours behind, every submission was refused for good as "dated in the future": 147 of 147 in 15 s. The leader kept its post. | a random fault on one replica | 04aee89 |
| P1 | With the leader's clock a month ahead, every finished job was forgotten at once. | the mirror of that case | 04aee89 |
| P1 | After a blackout the log still had every server as up. For up to a second the new leader placed jobs on servers that had died, and those jobs failed, though they were submitted after the power was back. | separate machines | d68e22a |
| P1 | A gang is given up if a server stays silent for 15 s. An outage of the store counted towards those seconds, though no agent could report. One gang was stopped 0.7 s after the store came back, and failed, though all its ranks had ended well. | schedule 13, under load | 5ef8b0c |

The first was missed by a run of 466 faults. It asked for progress only after each healing, and
the healing put the clock right. The `minority` schedule asks for it while the fault lasts, and hit
the bug within 75 tries.

The third was missed on one machine for two reasons. There the planner was slow to load, so the
replicas mostly noticed first, and the checker excused any job on a server that was still coming back. The
`cold-start` schedule now lets the planners load first, and excuses nothing. It failed 15 jobs in
three tries.

The fourth came once in 12,720 jobs. The `outage-while-starting` schedule now aims at it.
It failed in three runs of three before the fix, and passes after it.

Three things cost time, and were reported rather than counted:

- A restore trusts the clock. One that was made while the replicas were a day ahead refused every
  dated key afterwards (1,008 refusals, and no job ran), even with the clocks put right. A restore
  is now refused while the clocks disagree (66641a5), and the promises name this exception.
- A planner that must start anew placed nothing for 11 to 14 s on a crowded machine.
- By reading: a planner that hangs stopped all placement for 180 s. It is now 20 s (2689af2).

A review of the simulation found that it excused any job that ended as failed. A scheduler that
stopped sound jobs would have passed. It now asks for a cause (04aee89).

## Mistakes in the test itself

- The first power cut killed a list of processes and then looked for more. A job that was born in
  between found its gate's memory gone, and looped with no plan: 14 false violations of P4. Now
  everything is frozen until no new process appears, and only then killed.
- The 3,000 agents of schedule 16 first ran beside four other clusters, at a load average of over
  100. They never all connected, and three gangs failed on servers that were merely starved. That
  schedule now runs alone. The checker was not changed.
- Schedule 14 first filled the disks and then waited for acknowledgements. None came, since etcd
  stops on a full disk. It was reported as a miss, and now takes its acknowledgements first.
- Swapping a disk under a running replica was a wipe and a copy, between which the replica wrote.
  The copy failed, and a run broke off. The next disk is now mounted whole.
- The agent's reboot test killed processes one by one, so a keeper could outlive its job and record
  its end, which no loss of power allows. Keepers are now frozen first (d277612). An independent check
  found the assertions unchanged, and that the test still fails if a recorded exit is ignored, or if
  a vanished job is called a success.

## On 7 separate machines

Three machines ran a replica each, three ran eight agents each, and one ran the load: 20 small jobs
a second and six gangs, for ten minutes. Nothing was patched. A loss of power dropped every write
that had not been synced.

- The power went on the leader's machine, and on a replica's and a third of the servers' together.
- It went on all six at once, nine times. Two of these cuts came while the store was founding its
  next generation. Each of the other seven came within a second of 13 to 21 acknowledgements. One
  had slow disks, one had clocks 130 s apart, and after one a replica came back with an old disk.
- A replica was cut off both ways, and another one way. A third of the servers were cut off for 22 s.
  A tenth of all packets were lost for 20 s.
- Schedule 13 was played with a wiped disk. Nothing was answered until the third member was back.

| acknowledged | timed gangs | plan changes | healings | slowest new job after one | violations |
| --- | --- | --- | --- | --- | --- |
| 7,695 | 320 | 961 | 13 | 2.5 s | 3 |

No acknowledged job was missing afterwards, and none ran twice. The three violations were the
third bug above.

**After the fix,** an independent check made a shorter run at db7e1d0, again on 7 separate machines,
with the same load for four minutes and the same checkers.

- The leader's machine lost power. The next leader was cut off both ways, and the one after it one way.
- The power went on all six at once, five times, each within a second of 9 to 12 acknowledgements.
  Three times the servers came back 8 to 10 s after the replicas, which is the third bug's case.
- For 18 to 26 s after each of those five, the cut could not excuse a new job's failure. Of the 1,127
  jobs acknowledged from those times, only those that were written to fail did so.

| acknowledged | timed gangs | plan changes | healings | slowest new job after one | violations |
| --- | --- | --- | --- | --- | --- |
| 2,976 | 141 | 373 | 8 | 2.2 s | 0 |

**With porters and compressed snapshots,** an independent check made one run at 9b1b6fd, on 7 separate
machines of 2 or 4 cores, with the same load for eight minutes.

- The leader's machine lost power. So did a follower's, together with a third of the servers.
- The power went on all six at once, seven times. Six of the cuts came within about a second of 3 to
  19 acknowledgements, and the other while the replicas were starting again. One had slow disks, and
  after one the servers came back 11 s late.
- Two of those cuts came 0.2 s after the leader had written a snapshot, of 3.3 MB at most before
  compression. Every replica started from a snapshot each time that the cluster came back.
- The leader was cut off three times: both ways, so that it was not heard, and so that it heard
  nothing. A third of the servers were cut off for 22 s.
- Schedule 13 was played with a wiped disk, after 41 acknowledgements that the third member had
  missed. None of the 95 calls in the next 22 s got a result.

| acknowledged | timed gangs | plan changes | healings | slowest new job after one | violations |
| --- | --- | --- | --- | --- | --- |
| 5,054 | 259 | 712 | 13 | 4.1 s | 0 |

A separate script agreed that every acknowledged job was found at the end, and that none of the 6,041
processes started twice or on a slot in use. 53 jobs failed, visibly, with their servers' power. For
14 to 25 s after each blackout the cut could excuse no new job, and of those 1,085 only the ones that
were written to fail did so. Each machine also kept a file that it never synced, and lost it at every cut.

Acknowledgements stopped for 1.6 to 1.8 s when the leader was lost, but for 3.6 s when it heard
nothing. They stopped for 4.8 to 7.5 s in a blackout, about 2 s of which the power was off. While a
replica was away the load fell to about 4 jobs a second, since some of its calls insist on that
replica and wait a second for it. So those faults were met under a light load.

Two rehearsals on earlier code came first. One only tried the power switch, and was not judged. The
other had three blackouts and schedule 13, with 1,508 jobs and no violation.

## On one machine

The first three runs shared 8 cores with other work, at load averages of about 20 to 110 on 32 cores.
The fourth had 18 cores, at about 18. So the times are far slower than a quiet cluster's.

| commit | faults | acknowledged | timed gangs | plan changes | slowest failover | slowest new job | slowest recovery | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 715de64 | 416 | 12,720 | 1,050 | 2,572 | 1.7 s | 21.7 s | 35.7 s | 1, the fourth bug |
| cad1ed5, the same seed | 483 | 13,191 | 1,192 | 3,034 | 1.9 s | 15.4 s | 17.0 s | 0 |
| 93e0a7d, a new seed, `--minutes 7` | 442 | 10,426 | 1,011 | 2,410 | 1.8 s | 7.2 s | 10.2 s | 0 |
| 40e4db4, seed 370010 | 763 | 17,528 | 1,811 | 4,552 | 1.7 s | 7.7 s | 10.6 s | 0 |

The fourth was an independent check, run once. Every schedule reached its situation at the first try.
Each of P1 to P12 has a checker that it applied. Some of the fine print had none in these runs: the
expiry of keys, who may do what, the refusal to fence a server that answers, that a full store still
answers reads, and the 5 s for an answer. [Those were added later](checking-the-fine-print.md).

One fix to agents' connections landed during that run (4d9d568). It had only short runs: schedules 1,
2, 3, 6, 12, 13-old, 14, `rolling-restart`, `cold-start` and `outage-while-starting`, with 36 faults,
638 jobs and no violation.

## An independent check, after the porters

Each run had a fresh seed and 16 cores of a shared machine, and was made once. The second and third
were made because the code had moved on.

| commit | faults | acknowledged | timed gangs | plan changes | slowest failover | slowest new job | slowest recovery | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ed39290, seed 26751 | 805 | 15,559 | 1,551 | 3,805 | 2.8 s | 6.2 s | 10.8 s | 0 |
| bb06708, seed 271675 | 829 | 16,394 | 1,722 | 4,273 | 2.6 s | 3.2 s | 11.0 s | 0 |
| 8592150, seed 779672, 15 schedules | 46 | 995 | 101 | 275 | 1.6 s | 2.7 s | 3.2 s | 0 |
| 8592150, seed 730908, schedule 16 alone: **unfinished** | 20 | 389 | 32 | 83 | | 2.3 s | 2.4 s | 0 |

The two full runs played every schedule, and a new job ran after each of their 547 healings. They
killed a porter 104 times and paused one 100 times. At ed39290 the simulation found no violation in
3,000 seeds from 26575000, with 47,371 faults.

**A second opinion.** A separate script, which shares no code with the checkers, judged the raw
records for P1 to P6, P8, P9 and parts of P10 and P11. It caught each of seven errors that were
planted in a copy of them. It agreed on the counts, and found nothing outside the two clusters where
promises are waived. There it found what the waivers say: jobs that a restore had taken back, that
a wrong fence had ended, or that had been forgotten. P2 to P6 and P8 held there too.

One answer took 5.3 s, which is over the promised 5 and within the checker's grace. Its replica had
no quorum, and its porter had just been killed. The replica's own deadline begins only when a new
porter hands the request over.

**Schedule 16 misjudges its own situation.** It needed all three tries in the first run, and failed
all three in the last. The fault is the test's, in two ways.

- It counts open sockets to tell whether agents are still reconnecting. Porters accept them all at
  once. By the agents' own records, the two tries of the last run that were called misses for this
  were midway: 2,316 and 1,499 of 3,022 had accepted the new epoch at the kill. Counting those would
  be as strict.
- On a later try the crowd is already there. The resident gang may then land on servers that only
  pretend, and end at once, or find no neighbour to take turns with. Draining the crowd until the
  gang is timed would put that right.

**Changes to the tests** since b1c117f loosened no promise checker and no deadline. The scale
benchmark became easier in two ways, which [the porters' page](porters.md) gives: its faults wait for
30 s without a new plan, and its agents are spread over more processes. So it no longer has a
failover while every loop is being learned. Nothing made sure that its stale leader was heard. In a
run with 600 servers, 584 agents did hear and reject it, and the benchmark now insists (8592150).

**What no fault run checks:** revoked and expired credentials, jobs' accounts, the bounds on callers,
time limits, a server's orderly shutdown, logs' contents, quotas and drains, `hocket store recover`,
an upgrade between versions, and the loss of one porter out of several. Real power loss has not been
tried since db7e1d0, which is before the porters.

## An independent check, after the last fix

All at 46ddc43, on 16 cores of a shared machine. Each run had a fresh seed and was made once.

| run | faults | acknowledged | timed gangs | plan changes | slowest failover | slowest new job | slowest recovery | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| everything, seed 629854 | 854 | 16,043 | 1,648 | 4,142 | 1.6 s | 4.7 s | 10.4 s | 0 |
| schedule 16 three times, seed 307745 | 40 | 388 | 37 | 101 | | 2.0 s | 1.7 s | 0 |
| simulation, 1,000 seeds from 44259000 | 16,386 | 35,327 | | | | | | 0 |

Nothing was unfinished. In the full run every schedule reached its situation at the first try, and a
new job ran after each of the 277 healings. So it never tried schedule 16 again, and the second run
was made to see that work.

**The promises, from the raw records** of the full run. The separate script of the last check judged
them again, and agreed on the counts. This is what it had to go on.

| promise | evidence | found |
| --- | --- | --- |
| never lost (P1), linearizable (P9) | 16,043 jobs, 132,070 calls | nothing, outside the waivers below |
| never twice (P2), one job a slot (P3) | 21,043 processes; a slot changed hands 43,132 times | nothing |
| older epochs are rejected (P4) | 70,178 accepts; 13 rejects of an older epoch | nothing |
| one shift a version, in order (P5, P6) | 170,622 loops | nothing |
| jobs loop on (P7), and none stalls (P12) | 4,815 loops while cut off | 0.39 s between loops at most |
| nothing is dropped silently (P8) | 834 keys only refused, 122 only unknown | none of the first ran, and 52 of the second |
| no answer before catching up (P10) | 770 requests with no intact quorum | none got a result |
| work goes on (P11) | 277 healings | 4.7 s to a new job at most |
| permissions, fences, expired keys | 12,887, 10 and 108 attempts | none got through |

Whether a bystander is replanned (P12) was judged by the project's checkers alone.

- Where P1 and P9 are waived, every job that the script named had been wrongly fenced, submitted
  before a restore was over, or forgotten. Reads also went back in the cluster that was restored.
- Eight jobs were forgotten before their 8 s were up, all as the clocks were stepped 600 s forward.
  Such a step [counts as two minutes](keys-that-expire.md), which in production is out of 7 days.
- One answer took 5.03 s, over the promised 5 and within the checker's grace. As before, its replica
  had no quorum and its porter had just been killed.

**The new schedule 16 is at least as strict as the old, and true to the schedule.** The crowd, the
faults, the checkers, the deadlines and the three tries are unchanged. The bounds are still a tenth
and all. But an agent must now have accepted the new epoch, where an open socket was enough, and the
count must lie between the bounds both just before the kill and just after it.

Counted separately from the audits, 823 of 3,022 had accepted at the kill in the full run. In the
second run it was 914, 2,102, 3,022 and 1,858. The third of those was rightly called a miss and tried
again. The drain hides nothing, since it ends before the first fault. It was used three times, the
residents were timed each time, and all 3,022 agents accepted the next epoch after every kill.

Three weaknesses remain, and the old test had them all.

- The resident may lose its turns while the crowd gathers. In the full run it had, so the jobs that
  looped through the storm were untimed. In the first try of the second run, two timed gangs kept
  their plans throughout.
- Killing the replicas is recorded as a kill on every server, so the checkers would excuse a job that
  failed then. Judged without that excuse, none failed or was restarted except by design.
- Its failover is not held to the 10 s. A new job was acknowledged within 1.8 s of every such kill.

The list above of what no fault run checks still stood.

## An independent check of what operators set

The list of what no fault run checks began with revocations, quotas, drains, `hocket store recover`
and one porter of several. Each now has a schedule, and five checkers are new. The operator writes
down every change and every look. A change may take effect at any moment of its call, or ever after
if it ended as unknown. So a setting has a few possible values at any time, and only what none of
them allows is a violation.

**It found two bugs, and a third by reading.** All three were seen in the code first, and the
schedules were aimed at them. Plain failovers and blackouts showed none of them.

| what happened | schedule | fix |
| --- | --- | --- |
| Once one rank of a gang had ended, the whole gang stopped counting against the quota. It needs no fault: under a quota of 12, a tenant ran on 20 accelerators. With a server cut off instead, 16. | `lingering-ranks` | cb5b534 |
| An undrain waited on the link to the leader. Its retry was confirmed, and then a drain. Then it arrived, and two jobs were placed on the drained server. A quota went back from 5 to 15 in the same way. The author had found this one too. | `late-forward` | b8401a0 |
| A placement that was on its way could land after a lower quota was confirmed. It has one round of the planner to do so, and no schedule aims at it. | | cb5b534 |

My guess that a paused follower would do the same as the slow link was wrong: `late-try` passed before
the fix. The client has hung up by the time that the follower reads the request.

**Can they fail?** Each checker has hand-made bad histories. Bugs were also planted once in real
clusters, and each of these was caught: a door that admits the revoked, a new planner that is not told
of quotas, a drain that ends when the agent restarts, a recovery that drops a job, a recovery that
takes old keys, and a new leader that switches timing off.

**Schedule 16** has lost its three weaknesses.

- Seven residents fill the real servers, so that they are each other's neighbours. Six took turns in
  each of the five storms that I looked at, and they must keep their plans. The first version of that
  check missed a planted bug, a new planner that is not told of the plans. I did not find out why, and
  made the check last 7 s longer.
- Killing the replicas no longer excuses any job's failure.
- The failover is held to its 10 s. It took 2.3 s at most in the runs of this schedule alone.

**The answers that took over 5 s** were slow to connect, and not slow to come. With no quorum and the
only porter just killed, the handshake waited 0.30 to 0.67 s for the next porter. The answer then came
4.51 s after the request, in eight tries of eight. A caller does wait for the sum, so the promise now
names both parts. The checker still times the sum. A new porter is now also started 0.4 s sooner
(8199ddd).

**The scale benchmark on a starved machine.** On three cores with four busy loops, the failovers at
3,000 servers ended with 390 violations. Every one was P8's "a call that was given 35 s took longer",
from 38.1 to 43.6 s. None was of another kind. That check times the benchmark's own client, which
could begin a try of 10 s after 30 s. It no longer can (0f4e10d), and the check's limit is as it was.

That is the likeliest cause of [the 12 violations](dashboard.md) whose text was lost. On that run's
code and seed, with no fault, 18 busy loops on its three cores gave no violation, and 45 gave 209.
Only the first 20 were printed, and all were that same one. P1 to P6 are printed before it, so they
had none. This shows that starving the machine is enough, and not that it was the cause.

| commit | faults | acknowledged | timed gangs | plan changes | slowest failover | slowest new job | slowest recovery | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| edb0dad, seed 611318 | 874 | 20,190 | 1,966 | 4,795 | 2.6 s | 10.6 s | 11.4 s | 0 |
| 0f4e10d, seed 364072 | 877 | 21,193 | 1,948 | 4,877 | 2.8 s | 6.3 s | 13.4 s | 0 |

Each was one run of everything, on 13 and 16 cores of a shared machine. The second was made because
the code had moved on. Every schedule reached its situation. A revoked user was refused 26,331 times,
and never served.

**What no fault run checks** now: tokens and expired credentials, jobs' accounts, the bounds on
callers, time limits, a server's orderly shutdown, logs' contents, tenants' members, and an upgrade
between versions. Real power loss was [tried again](#on-7-separate-machines) at 9b1b6fd.

## An independent check, after the last fixes

The code had changed in 21 commits since 0f4e10d, so everything was run once more, at 9b1b6fd, with a
new seed, on 16 cores of a shared machine. Nothing was run twice.

| run | faults | acknowledged | timed gangs | plan changes | slowest failover | slowest new job | slowest recovery | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| everything, seed 618694 | 986 | 22,225 | 2,073 | 5,199 | 2.6 s | 5.1 s | 11.2 s | 0 |
| simulation, 2,000 seeds from 700000 | 32,191 | 70,634 | | | | | | 0 |

Every schedule reached its situation. Schedule 16 needed its second try: in the first, all 3,022
agents were back before the kill, and in the second 1,767. Both were judged.

**A second opinion** came from the separate script of the earlier checks, extended to what operators
set. It agreed on the counts.

| promise | evidence | found |
| --- | --- | --- |
| never lost (P1), linearizable (P9) | 22,225 jobs, 172,670 calls | nothing, outside the waivers below |
| never twice (P2), one job a slot (P3) | 27,841 processes; a slot changed hands 55,577 times | nothing |
| older epochs are rejected (P4) | 96,279 accepts; 5 rejects of an older epoch | nothing |
| one shift a version, in order (P5, P6) | 233,011 loops | nothing |
| jobs loop on (P7), and none stalls (P12) | 5,963 loops while cut off | 0.38 s between loops at most |
| nothing is dropped silently (P8) | 1,024 keys only refused, 126 only unknown | none of the first ran, and 37 of the second |
| no answer before catching up (P10) | 1,541 requests with no intact quorum | none got a result |
| work goes on (P11) | 331 healings | 5.1 s to a new job at most |
| bystanders keep their plans (P12) | 30 timed processes that outlasted a calm failover or the storm | all did |
| answers within 5 s | every challenge to a replica that was not halted | 4.77 s at most |
| drains and quotas | 16 drains; 232 starts under a quota, of which 66 filled it | nothing |
| permissions, revocations, fences, expired keys | 16,013, 16,013, 10 and 119 attempts | none got through |

Where P1 and P9 are waived, every job that the script named had been wrongly fenced, forgotten, or
unfinished at some moment that a restore or a recovery took back. The 237 that were lost had all been
submitted in such a span. Reads went back only in `restore` and `recover-behind`. Of the 166 jobs that
clients saw as held, none started afterwards. Fifteen jobs were forgotten before their 8 s were up, as
before when the clocks were stepped forward.

**No test was loosened** since fa875c3. In `tests/faults` no deadline grew and no checker was dropped.
The two new recoveries have the waivers of `restore`, and a new checker bounds what all three may lose.
In `bench/scale` the soak is longer, and the client ends its last try within its time.

**What this run says little about.** Many of the last fixes were to starvation, dead links, releases
and a flooded log. No schedule brings those about, so the run shows only that these fixes broke
nothing else. [The list of what is not covered](../tests/faults/README.md#what-is-not-covered) now
names them.

## An independent check of stops, fencing and vouching

Cgroups, vouching, stops, automatic fencing, the gate's rule and the planner were all new, and nobody
had run everything since. The runs had 16 cores of a shared machine. Eleven clusters now run side by
side, so the load average was about 100, and a replica under attack got a fifth of a processor.

| run | commit | faults | acknowledged | timed gangs | stops | violations |
| --- | --- | --- | --- | --- | --- | --- |
| everything, ended after 7 minutes for a fix | 4714d87 | 424 | 21,612 | 1,952 | not counted | 1, of P11; `flood` missed three tries, `twin` two and 10 one |
| everything, ended after 4 minutes for a fix | ba94e8e | 152 | 10,031 | 824 | 11 | 6, all in `flood` |
| `flood` alone, beside that run | ba94e8e | 2 | 84 | 14 | 0 | 3 |
| `flood` and `calm-failover`, twice each, under the same load | e508e5e | 14 | 512 | 56 | 0 | 0 |
| **everything**, seed 637452 | e508e5e | 678 | 29,149 | 2,562 | 26 | 1, of P7, which was the checker's mistake |
| of those, the nine clusters that waive nothing | | 648 | 26,229 | 2,403 | 26 | 0 |
| nine schedules of stops and plans, after a change to the planner | 9a48a67 | 13 | 1,275 | 70 | 21 | 0 |
| simulation, 500 seeds | 4714d87 | 8,083 | 17,577 | | 0 | 0 |
| the same with `--stops` | 4714d87 | 8,083 | 17,696 | | 4,172 | 0 |
| simulation, 300 seeds from 1000 | 9a48a67 | 4,720 | 10,505 | | 0 | 0 |
| the same with `--stops` | 9a48a67 | 4,720 | 10,597 | | 2,409 | 0 |

We repeated everything ourselves after the last change to the planner (587407f, seed 115490): 824 faults,
29,953 acknowledged jobs, 2,532 timed gangs and 48 stops, in all clusters together. There was no
violation, and every schedule reached its situation. A run just before it was ended after a minute, for
that change. The rest of this part is about the runs in the table.

One more start never got to a fault, since the planner had not been compiled in that checkout. In the
whole run every schedule reached its situation, though `stop-at-the-end` only at its fourth try. The
slowest failover took 2.7 s, the slowest new job 9.4 s, and the slowest recovery 20.6 s.

Three clusters waive promises, and have the other 30 faults and 2,920 jobs. One plays the restores,
the recoveries and `wrong-fence` without P1, P9 and P10. One plays `expired-keys` without P1 and P9.
One plays `false-word` without P1, P2, P4 to P6 and P9 to P12.

### Two bugs

**The planner loaded too late.** In `trusted-reboot` no job ran for 15 s. The store had a leader after
7 s, and then nothing was placed for 7 s more. To keep out a twin, a replica waited for the store
before it did anything, and that included starting its planner. It now starts the planner first
(ba94e8e). In the whole run those windows took 7 to 13.5 s of their 15, which is little slack.

**A flood deposed a starved leader.** A caller could use a quarter of the time *in processor time*.
The replica got 22% of a processor in all, so the flooder was never over its share, and held the thread
for 63% of the samples in a profile. Answers took up to 14 s. All three floods at ba94e8e showed it.
Callers are now charged for the time that they hold the thread, with at most 0.1 s for any one
preemption, so that a paused replica does not punish whoever it was serving (e508e5e). The four floods
since had no violation. Parsing and refusing are still not measured.

### Mistakes in the tests

- **The flooder was weaker than any node.** Linux shares a busy machine among sessions. Each node had
  one, while the flooder shared one with the clients of all eleven clusters. So `flood` never came
  about, and hid the second bug. The flooder and the twin now have their own.
- **`calm-failover` could judge no timed job.** Its two gangs ran free once the load's gangs had left.
  It now has the seven gangs of schedule 16, and misses unless some take turns. Its check is still
  void if any job's loop is learned anew meanwhile, as happened in one of the whole run's two windows.
- **`stop-at-the-end` read all records thirty times**, which took up to 9 s late in a run. Its jobs live
  for one. It now reads them once, and reached its situation in two tries of two.
- **P7 took two runs of a job for one.** After the false word a job ran again on one of its old servers,
  as another rank. It was blamed for not using a plan that had been accepted for its first run, 41 s
  earlier. A run is now known by its placement too (69889e1). Where P2 is not waived, a second placement
  is itself a violation. Judged again with that checker, the same records have no violation.

### Checks that had grown loose

| what had changed | found | now |
| --- | --- | --- |
| P2 allowed a skipped attempt under a full disk | any disk at any time excused any number | one of that attempt's own servers, in its own time |
| P2 allowed further attempts to stoppable jobs | a signal or a death was enough, so a failed gang could restart for free | an agent's audit must show an order to save, or the attempt died while it was being moved |
| P13 | an order to save was not in the records | it is, and such a job must be stoppable and may not fail |
| the simulation's P7 excuses a stop | sound, but a stop while stops were off passed | it does not |
| the store's model excuses a late learner | for 20,000 steps, with nobody serving | a majority serves in 1,000 as before, and all after one turn of 30 s |
| the test of a squatted lock was replaced | nothing tried the new locks | a job tries to open them |
| three tests of strays report no exit | they must, since an exit now counts as a stray | one also asserts that |

Four were as strict as before: the window of a broken-off schedule, the orphans' test, `held` after a
restore, and the simulation's `min_run_s=0`, which `test_stops.py` covers. The test of agents that share
a machine now gives them different folders. That follows from the design: with one `--runtime` folder,
the jobs of a dead agent keep another from taking any. That is safe, and [documented](../docs/agent.md).

### No check was empty

In the nine clusters that waive nothing:

| promise | what there was to judge |
| --- | --- |
| P1, P8, P9 | 26,229 jobs and 181,278 calls |
| P2, P3 | 33,238 processes; 417 jobs with a later attempt, of which 23 attempts followed a stop and 4 a withdrawal |
| P4 | 97,226 accepts, and 5 rejects of an older epoch |
| P5, P6 | 90,264 loops that took a turn; 6,466 processes that changed version |
| P7 | about 25,900 loops while cut off |
| P10 | 1,633 requests with no intact quorum |
| P11 | 61 windows in which a job had to run despite a fault |
| P12 | 13 failovers; 54 timed processes in a calm failover or the storm |
| P13 | 26 stops, and 134 processes that were signalled |
| holds, hangs, power | 1,495 timed loops while neighbours lied; 9 answers that showed a hang; 10 servers switched off |

Stops and older epochs are thin here, and rest mostly on the simulation.
[What is not covered](../tests/faults/README.md#what-is-not-covered) has grown with the newer features.

## An independent check of the latest start, saves and the new planner

Everything was run once, with a new seed, on 20 cores of a shared machine. The load average was 50 to 240.
**The run was not clean.** It found a bug in the agent and missed a deadline, and the machine itself
stood still in the middle of it.

| run | commit | faults | acknowledged | timed gangs | stops | violations |
| --- | --- | --- | --- | --- | --- | --- |
| **everything**, seed 147283 | 8294c0d | 689 | 27,691 | 2,607 | 33 | 99, of four causes |
| of those, the nine clusters that waive nothing | | 659 | 24,977 | 2,454 | 33 | 94 |
| and the three that waive promises, as above | | 30 | 2,714 | 153 | 0 | 5 |
| the 27 schedules that were hit or not reached, after the fix; `recover` waives promises | 45e6b24 | 93 | 4,465 | 354 | 11 | 0 |
| simulation with `--stops`, 500 seeds from 1205840 | 8294c0d | 8,093 | 17,480 | | 2,852 | 0 |
| simulation, 300 seeds from 1206340 | 8294c0d | 4,839 | 10,668 | | 0 | 0 |
| simulation with `--limits`, 300 seeds from 1207000, with 1,527 latest starts | 8294c0d | 4,988 | 10,471 | | 0 | 3, of P14 |
| 600 hostile streams, with 7,262 latest starts | 8294c0d | | | | | 0 |

No job was lost or ran twice, no slot held two jobs, and no check of epochs, plans, stops or saves failed.
The whole run was not repeated after the fix.

| violations | cause | now |
| --- | --- | --- |
| 5, of P1 and P11 | In `rolling-restart` an agent got SIGTERM just as it started a job. It went silent and never exited, so four jobs were never shown as ended. Python 3.11's `asyncio.wait_for` had swallowed the cancellation of that start. | Fixed, with a test (45e6b24). |
| 1, of P11 | In `broken-links` with five replicas, a new job ran after 16.4 s, where 15 s are allowed. The store never stuck, but took 32 s from the power cut, as each step was passed along the chain. The load average was about 100. | Open. It was repeated only with three replicas, where it has passed. |
| 92, of P8, P11, P12, answers and floods | The virtual machine was snapshotted, as its kernel's log shows. Calls then took up to 22 s. All 48 stalls of jobs began within 0.25 s of each other, across the clusters, and every other violation overlaps that time. | No limit was changed. The schedules then under way were played again. |
| 1, of P12 | The checker's mistake. A job on one server ran through a restore, which gives every job a new version, and was taken for replanned. | Each restore in a job's life allows one new version, with the same turns. |

The hung agent ended its cluster early, so that `rolling-restart` missed there and 14 other schedules were
not reached. Another cluster played each of them, except `lying-neighbour`. All were played after the fix.

### A wrong clock breaks the latest start

`--limits` had run on four seeds in `make test`, and had no option in the benchmark. On new seeds 9 of 900
failed. In each, a job had been placed while the leader's clock was days behind. The planner then took that
job's limit to have passed, and counted on its servers. With no clock steps, none of 600 seeds missed a
latest start. The log cannot tell a step from an outage, so the cure is for agents to report the time that
is left. That is not built. [The promises](../docs/promises.md) had said that none depends on a clock, and
then said that P14 does. The checker did not excuse it. It has since been [closed in another way](time-that-cannot-jump.md).

Those 600 seeds showed two more things. In three, a start was refused in the round in which the promise was
made, and still counted with its limit, so the promise was later than it had to be. And in one the final
comparison of replicas failed, because it came 6 ms after a commit. They agreed 50 ms later.

### Were the new checks strict?

| check | found | now |
| --- | --- | --- |
| the referee of P14: a quota, a drain or a server added during a drain | each let any first job lose its place and its time | the log must show that it is outranked, lacks servers, or is held by its own quota |
| a higher priority in the same tenant | it excused even a tenant with no quota | only if it claims the quota |
| a first job that the planner had dropped | was excused | is not |
| a latest start after an excuse | had no bound | is no later than the promise, or than limits now give |
| busy and handed-back rounds | sound, since the next round is judged | the fine print says that a refused start may count |
| the simulation's P14: avoided servers | any change for any waiting job began the check anew | only a further server, for a job that has a promise |
| a new promise that was too early | passed | must be kept |
| 0.5 s of planner lag | sound, but not in the fine print | it is |
| the simulation's P5 | no random plan had pins, and comparing whole plans would have failed on right ones | plans have pins, each server's must be its part of the log's, and a planted bug is caught |

The fine print also gained that added servers can bring back a job that had stepped aside, that jobs ahead
claim a quota first, and that best-fit promises nothing while it stands in for a failing planner. Three
changes were strict as they stood: P2's excuse for an attempt that was handed back, the check that a real
save is not shown as failed, and the plant `believe_exit_codes`.

## An independent check of arrays, pools, fair share and steps

Two clusters became [shared sites](../tests/faults/README.md#the-cluster), with seven new schedules and four new checkers.
An array's element gets a key of its own in the records, and the tasks of `srun` are the usual probe. So the old checkers
judge both unchanged. Nine planted bugs are each caught on a real cluster.

Everything was run three times at 01db290, with new seeds. The runs were spread over 18 separate machines of 8 cores, with one or two
clusters on each and no cgroups. The median load average was 13, and the highest 31.

| run | faults | acknowledged | timed gangs | stops | violations |
| --- | --- | --- | --- | --- | --- |
| **everything**, seeds 402917, 558341 and 936205 | 3,887 | 126,183 | 9,830 | 131 | 4 |
| of those, the clusters that waive nothing | 3,791 | | | | 2, of P11 |
| and the four in each run that waive promises | 96 | | | | 2, of P7, which were the checker's mistake |
| `forged-tags` three times, with cgroups | 12 | 667 | 11 | 0 | 0 |
| simulation, 210 seeds from 4100000 for each of its five loads | 17,283 | 37,224 | | 1,778 | 0 |
| **58 of the 97 schedules, after the fix below**, on 8 machines; about 30 of the faults waive promises | 1,483 | 47,542 | 3,975 | 10 | 0 |

No job was lost or ran twice, and no slot held two, outside the waivers. The three whole runs had 8,111 elements, 3,232 jobs with
dependencies, 1,921 with exclusions and 299 with `srun`. Of the holds and updates, 1,240 were confirmed and 1,188 refused. Of
the steps, 1,276 came back with an exit code, 704 were refused, and 95 were lost or unknown. The slowest failover took 2.6 s.

The whole check was not repeated after the fix. Two more machines had four of the last row's clusters, and were given up just
before they had finished, so those were never judged. The schedules of fencing and floods, and 16, were not tried again.

### A chain of links was slow

With five replicas, `broken-links` missed its 15 s in two runs of three, at 16 and 17 s. That is the miss that the last check left
open, and the load was not its cause. In each round a supervisor waited a second for the members that it could not reach. So
news took over a second for each link, and agreeing on a generation crosses the chain several times: 30 s from the power cut.
A round no longer waits for a member that did not answer last time. Its request stays open, and the answer serves a later round.
In 23 plays since, a job was acknowledged 4.3 to 8.3 s after the cut.

### The other findings

- **P7 took two runs of a job for one, again.** After the false word a job ran twice. Its agent had accepted version 4 for the first
  run, 4.5 s after that run's last process had exited, and the second run was blamed for looping on version 3. A run now lasts until
  its agent is told that it is over. That changes nothing unless a task has run twice. Judged again, the same records have no violation.
- **One try of `calm-failover` missed.** Its seventh gang waited 30 s for a better place beside four idle servers of four racks,
  and jobs of lower priority waited too. That fits [the planner's rules](../docs/planner.md#when-a-job-starts), and was left.
- **A mix of `restore`, `expired-keys` and fencing** had given 782 violations. The mix explains all. 760 jobs were forgotten
  8 s or more after their ends, as that cluster was set to do. The other 22 were one new incarnation for each server, within 0.3 s of
  each other after the restore, which the check on fencing takes for a wrong fence. `--only` now refuses such mixes.

### Were the changed checks strict?

| what had changed | found | now |
| --- | --- | --- |
| the referee excused a first job that its quota held back | **looser than before.** A planner that let later jobs take that quota was caught in 23 streams of 100 before, and in none after | only if the quota changed or a job ahead claimed it; caught in 26 |
| the referee excused it beside a higher priority that excludes most servers | any job could then become first | only if none does |
| the simulation's P14 was off while priorities were mixed | one job of low priority switched it off in every pool | only a job that is outranked in its own pool is excused |
| P14 counts a limit from the launch that the log gives | the log's word was not checked | a late launch needs a fault |
| a failure at a time limit needs no restart | even for a job with no limit | only with one |
| the test of a new leader held a timer still | needed in three new seeds, and applied to all | the first 20 run as before |
| a refused start could count in a promise | the planner now brings such a promise forward | the excuse lasts 0.5 s, and the new promise must be kept |

Two were as strict or stricter: the check of P5, and judging P14 by uptime, which is held to the simulation's true time. The checker
also allows the planner 0.5 s to hear that a job no longer avoids a server. It still allows a launch only 2 s, which one earlier seed
had exceeded under slow messages. The last comparison of replicas now waits until 0.1 s after the last entry, since it had twice
come a few milliseconds after one. P9 no longer orders `queued` before `held`, and P15 asks for the cause of every hold.
