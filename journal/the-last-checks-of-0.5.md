# The last checks of 0.5

The last commit that changes `src` is 2c0468ef. Every run is here, the failed and the broken-off ones too. All shared one machine of 32 cores.

## The test suite

| commit | how | result |
| --- | --- | --- |
| 0dd64426 | `.ci/run`, on another machine | **7 failed.** Six read a status before the shim had given one. One sent a signal by a timer, and ran ranks on a port that it had not kept. |
| 0dd64426 | at a load of 90 | passed, so neither failure showed |
| shortly before 29214be4 | `make demo` and `make test`, as an ordinary user on a fresh clone | The demo worked. **Lint failed,** since mypy needed a package that is installed later. With that mended, 8,749 passed, 336 were skipped, and **one failed** on an outdated field of `sacct`, which was mended too. It was not run again. |
| e7b28548 | at a load of up to 600, broken off | **6 of 582 failed:** three timeouts, two that slept too briefly for a shim's survey, and a date that was 1 ms early (below) |
| 5408afa5 | at a load of up to 350, broken off | **7 of 801 failed,** all by timeouts or missed deadlines. So a starved machine can still fail the suite. |
| 225b661d | `.ci/run` on a clean clone, on 25 cores beside the outside check | **1 of 10,034 failed,** in 21.7 minutes: idle room in a reservation (below) |
| 2c0468ef | the same | **passed,** in 20.2 minutes |

There was no time for a second pass, nor for one on an idle machine.

**The early date.** In seed 10014, the leader's clock was nine days wrong. The others' greetings put it right, and so left it slow by one message's delay, which was 1.04 ms.
The checker allowed 1 ms. No scheduler can know that delay, so the checker now adds the error that the simulation measured for entries after the job's end.
Its first form allowed that for the whole run, and a second reader had it narrowed. A third planted dates that were 10 ms early, and it caught them in four of four seeds.

**The idle room.** In seed 13027, a reservation's first job waited, and held back a shorter one from two servers that a later entry closed to the first.
The first guess was that the checker's margin differed from the planner's. It did not: backfill passed only on servers that the first job *excluded*.
It now also passes on those that are closed to the first both now and when it will have room. The checker was not changed. Nobody else has tested this mend.

## The outside check

[Its earlier runs](checking-hooks-and-guests.md) have their own page. Seeds 504340 and 504341 were broken off after nine minutes, unjudged, since two mends of `scancel --signal` had landed.
The runs below are of 7820b6ed, which lacks only the mend of backfill.

| seed | 30 minutes of | result |
| --- | --- | --- |
| 595360 | a site: 21,880 acknowledged jobs, 297,810 calls, 1,512 faults and 64 epochs | No job was lost or started twice. **Four violations remain,** all of them known issues. |
| 595361 | guests: 62 allocations ended, 22 silences and 522 jobs | no violation |

- Three jobs were charged 4 to 6% too little, since they ran on unheard on a server that was then fenced or lost its disk.
- One `--no-kill` script's next step included a lost server. The log had known of the loss for 1.4 s, but the relay of the script's server was paused.
- Two more reports were the check's own error, about a part that gave up a failed server. That was mended before this record was read, and a second reader found the excuse to need a real fault.

All 343 planted violations were caught. No owner came in a calm, so the run did not judge how long one waits for borrowers.

## The fault run

**It failed.** Seed 819100 of 2c0468ef had 1,573 faults and 62,747 acknowledged jobs, in 28 minutes, and **14 violations of P1**, all in one play of `cold-start` behind relays.

| seconds after the blackout | what happened |
| --- | --- |
| 15.14 | The replicas are back, and every server is still off. Replica 1 leads in epoch 6. |
| 15.15 | Replica 2 takes over in epoch 7, "because most replicas cannot reach replica 1". |
| 15.4 | It begins to place 14 new jobs on four servers that the log still has as up. No relay has called yet. |
| 19.6 | The servers return without them. The jobs have no restarts, and fail as lost, though none had begun. |

No job ran twice or went unreported. **This is a fault of the product, and it is not mended.** After an outage nothing may be placed on a server until there is fresh word of it.
The likely cause, which is only read from the logs, is that the first leader saw the outage and lost its place before it had acted on it, and the second saw a recent entry and so no outage.
To try next: play two elections in a row after a blackout in the simulation, and keep an outage that nobody has dealt with in the log's own record. The run was not repeated, and no checker was changed.

## Installing, and real clients

A wheel and a git URL of 2c0468ef, each installed in a new environment, ran a job. The scripts for a guest, MPI, a prolog, Monarch, roles, TorchX, replica groups and ten older tasks passed.

## Not measured again

The simulated goodput in [the results](../docs/results.md) is of earlier commits of this release, but for the row of random sites with quotas. Slurm's figure in the first row is of 0.3's run.
New runs of `sites`, `outages` and `reported` were given up, since they starved the checks. No GPU could be had.
