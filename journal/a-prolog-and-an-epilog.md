# A prolog and an epilog

Sites start IMEX from Slurm's prolog, and clean up in its epilog. Hocket had only a health check, which does not know the job.

## Where the prolog goes

A failed prolog must cost the job nothing, on any of its servers. Standby already gives that: until every agent says that it is ready, the log proves that no task has begun.
So an agent says "ready" only after its prolog. Running it in the shim was not built, since a shim that exists counts as a task that may have run.

## What waits for the epilog

| option | why not, or why |
| --- | --- |
| Hold the exit back, as for the health check | For minutes a finished job would look alive. A cancellation would take its success, and a power cut would turn its crash into a lost server. The scheduler also takes a task that is listed without an exit as started, which is wrong for one that never began. |
| Report the server as unready meanwhile | A restart in place would lose its servers after every failure, and an owner would give up its claim on a borrower's. |
| **Report the exit at once, and let the next launch wait at the agent** | Chosen. The outcome cannot depend on the epilog, and the planner needs no change. |

These were compared by reading the rules, and only the last was built. Its cost is that a job may wait behind a slow epilog while another server is idle, for `--hook-timeout` at most.

## A failure is a drain

A failed health check clears itself, but a hook cannot be tried again without a job. So the log drains the server. The failure travels as the status's `problem`, and the agent keeps it,
also in its files, until a `Desired` repeats it. The same entry withdraws what was waiting there, so no job starts on the server in between.

Slurm holds a job after one failed prolog. Never holding it would let one job drain the site, one server after another. Hocket holds it after three in a row.

## An agent that restarts

The health check's runner kills its program with the agent. For a prolog that would mean half a set-up, run twice. So a shell is the hook's parent: it holds a lock on a file and writes the exit code there, and any agent waits for that lock.

## What the tests found

No fault of the product's. Three checkers took a withdrawal for a failed hook as an attempt that nobody had allowed, or a drained server as sound, and were told of the new cause.
The random stream has hooks inside its feature `sick_servers`, since a further feature costs about 120 s of the tests' time. The fault run has `failing-hooks`.
At first five of its ten tries saw no drain. Those were the five with a failure on server 0, which the run's own probe of the replicas keeps undraining.
