# Comparing with the newest Slurm

## The problem

A script had no `SLURM_JOB_END_TIME`, so a job of four hours trained for none and succeeded. Slurm has set it since 23.02. The tests
could not notice: they ran only 22.05, and compared a list of 18 variables that had been chosen beforehand.

## Which Slurm

| source | version | |
| --- | --- | --- |
| Debian 12, conda-forge | 22.05 | kept, since sites still run it |
| Debian 13 | 24.11.5 | not run: it lies between the other two |
| Debian's coming release, forky | 26.05.5 | chosen; unstable has the same |

`tools/unpack_debian.sh` gives apt a private list of sources and an empty list of installed packages, so it fetches everything down to the C
library, with signatures checked. That took 15 s, twice. The tests lay the result over `/usr` in their own mount namespace, as they did 22.05.
Forky changes, so a new Slurm can fail these tests with no change here. That is their purpose. Its signing key may also change.

Two things failed on the way:

- Forky's MariaDB client library (11.8.9) refused `slurmdbd`'s first query, with "maximum allowed number of columns (=0)". Debian 12's library and server are used instead.
- `CgroupPlugin=disabled` was given to both versions, on the guess that 22.05 would not read it. Its nodes then never came up.

## What it showed

`test_variables.py` takes every variable that the real Slurm gave a script and a task, under three sets of options. Each must be there in Hocket, with the
same value unless it describes the site, or be in the manual's table. The test reads that table, so nothing can be excused in silence.

| finding | what was done |
| --- | --- |
| no `SLURM_TASK_PID`, `SLURM_JOB_GROUP`, `SLURM_JOB_EXCLUSIVE`, `SLURM_JOB_OVERSUBSCRIBE` or `ENVIRONMENT` | set |
| `scontrol update ReservationName=x Duration=0` reserved for a year; Slurm refuses it | refused |
| `scancel --quiet` failed for a job that is not known, which ends a script under `set -e` | it succeeds |
| `scontrol --quiet` printed notices | as in Slurm |
| an update of a reservation does not print `Reservation updated.` | left so. Printing it broke a script for 0.4 that reads its own output between updates, and gained nobody anything |
| `squeue` gave `Resources` as the reason of a held array | mended; the same went for one that awaits a dependency |
| options and input variables that are newer than 22.05 | harmless, or refused by name |

`SLURM_TRES_PER_TASK` stays unset. It is also an input variable of `srun`, which refuses it. To take the job's own value for no request, `srun` would compare
it with `SLURM_CPUS_PER_TASK`, and then refuse the steps of every script that changes that. `SLURM_STEP_ID=-5` in a script would make the shim take it for a step.

Where the versions disagree, Hocket keeps what it did, and the tests list the case. 26.05 starts each step on the nodes after the last step's, so against it the
nodes are numbered as they appear. Against 22.05 they are still compared by name.

Slurm's own slips were not copied. In 26.05, `Duration+=30` after an `EndTime` gave 28 minutes, and `Duration-=600` on one hour gave 136 years.
22.05 takes `NodeCnt=99` on four nodes, which 26.05 and Hocket refuse.

The comparisons with 26.05 add about 3 minutes of one worker's time, and the longest takes 25 s (one run, on a busy machine).
