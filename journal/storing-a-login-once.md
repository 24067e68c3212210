# Storing a submitter's environment once

## The problem

Once every job got its submitter's environment, as only batch scripts had before, each job stored and paid for all of
it. With 100 variables, one user could queue 8,200 jobs, where 107,600 had fitted.

## Options

| option | verdict |
| --- | --- |
| One copy for an array | Built first. It does nothing for a loop around `hocket submit`, and was replaced. |
| One copy for each distinct environment | Not built. `SEED=$i hocket submit ...` would share nothing. |
| Each job keeps its difference from the user's last | Not built. The base would keep a finished job's secret for as long as any later job waits. |
| Eight pieces by the hash of the name, each stored under its digest | Chosen. A piece goes with its last job, so it holds only values that an unfinished job has. |

Measured on the state machine with 3,000 submissions of 100 variables, one run each, on a busy machine. The jobs that
fit are a user's 150 MB over the mean charge.

| | jobs that fit | bytes a job in a snapshot | µs a submission |
| --- | --- | --- | --- |
| before | 8,200 | 5,357 | 79 |
| now | 107,400 | 262 | 91 |
| now, with one variable that differs for each job | 67,300 | 914 | 100 |

Each submission's entry in the log still carries the whole environment, and a batch script is still stored with each job.
