# An outsider's first day

**The problem.** Those who wrote the code cannot tell whether it can be found and followed. So an
independent check began from the README, knowing Slurm and nothing of Hocket, with only the repository
and not its history. It had three tasks. This was one reader, once, so it shows stumbles and not how common
they are.

## Where is the next job chosen?

The way led through `README.md`, `docs/README.md`, `docs/architecture.md`, `CONTRIBUTING.md`, `docs/slurm.md`,
the glossary and `docs/planner.md`, and then `queueing/queue.py`, `queueing/promise.py` and
`packing/selection.py`. The answer is `Selector.next`. The job with the strongest *claim* (its wait, weighted
by its size and expected run time) starts or has servers held for it, and the others backfill. None may break
the latest start that the first job was promised.

This went worst. The rules had to be read from the code, in seven more files.

| stumble | outcome |
| --- | --- |
| `docs/planner.md` described an earlier queue, and put `selection.py` in the wrong folder | left to the rewriting of that page |
| *first job*, *head* and *front* are three things; *held* means four | likewise |
| constants that are zero, and so switch off experiments, read as rules | left to the work on the planner |
| `CONTRIBUTING.md` named only the package, and `driver.py` as its caller, which never calls `decide` | it names the function; `driver.py` says who calls |
| `docs/slurm.md` did not say that later jobs may delay the first by 12 hours | added to its surprises |

## Add a field to a job

A `comment` took **three files, and one line in each**: `model/spec.py`, `cli/submit.py` and `cli/jobs.py`. The
client and the API needed nothing. On `hocket up` it worked from the command line and from Python, and it was
then taken out again.

After the steps in `CONTRIBUTING.md`, the comment was in `hocket status --json` but not in `hocket status`.
The steps now name that place, the count of a job's bytes, and what older replicas make of a new field.

## What happens when an agent dies?

The account in `docs/architecture.md` led to `sessions.py`, `presence.py`, `watchdog.py`, `fencing.py`,
`transitions.py` and `inventory.py`. The lab bore it out. With its agent killed, a job of two servers ran on, and
its history showed nothing. With the agent paused, the server was fenced after about 36 s, and the job
restarted on two others a second later.

| stumble | outcome |
| --- | --- |
| the account left out `lifecycle.py` and `exits.py`, which lead from a lost task to a failed job | added |
| it numbered two alternatives as steps, and `agents/` beside `agent/` looked like a misprint | rewritten |
| "nothing is restarted" is untrue after a reboot | corrected |
| `docs/slurm.md` knew of no automatic fencing | corrected |
| `Detached` and `report` had no docstring, and `booted` is true when only the agent is new | explained |
| *orphan* in `inventory.py` is a task with no shim; in the glossary, one that the log does not know | explained, not renamed |
