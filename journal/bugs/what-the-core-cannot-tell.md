# What the core still gets wrong, and why

Each was among the known issues, and was looked at again. None of the fixes below was built. Each has a test that is expected to fail, under `tests/scheduler`.

**A CPU job larger than the margin waits as long as trainings fill its pool** (`queueing/test_cpu_jobs.py`). It can get room only by delaying a training, or by
taking what one holds. P3 forbids both. Less of either, or a pool without accelerators, is the cure.

**A job's own crash uses no restart if a server dies while it ends** (`core/test_hardware_faults.py`). One could charge a restart if the server was heard after
the crash. But a failing GPU often crashes a peer first, and takes its own server down later. That gives the same record, and would fail a sound job for good.

**After two restores, two gangs can share a port** (`core/test_gang_ports.py`). A gang that began before all servers had reported has one of 16 reserved ports.
A second restore forgets which, and the new gang draws on the same 16. It does harm only if the old gang has left its first server, and still has a rank to
come on one that is unheard. Choosing by the date only moves the odds. Placing no gang until every server is heard would let one dead server stop the site.

**Releases wait for a server that was removed and added again since the backup** (`core/test_moved_servers.py`). [One fix was undone](restore-switches-off-a-moved-server.md).
Another would leave a mark of each removal among the revocations, which outlast a restore. But a mark can arrive late, after its number has been used again,
and would then declare running jobs gone. And a restore would no longer bring back a server that was removed by mistake.

**A job's own crash uses no restart beside a lossy link that its bursts do not cross** (`telemetry/test_links.py`). Only the paths of its bursts are measured.
Its acknowledgements, its rendezvous and its storage may cross that link all the same, so a crash that the link caused leaves the same record.

## Compared with the promises, and left as they are

| what happens | why |
| --- | --- |
| No free restart with `--no-requeue`, after a release, or after ten quick faults | The manual says so, and the first two forbid a further run. |
| None after running out of memory | That is the job's own crash, even if it makes the health check fail. |
| `--requeue` outlives more than three lost servers | A fault of the hardware uses no restart of any job that has some. |
| A save that the hardware spoilt bars no recipe | It shows nothing of the recipe, and would keep its jobs from leaving the next sick server. P13's words do not make this exception. |
| A restore lowers usage, and can end an array as cancelled whose elements had succeeded | It forgets the jobs that began after the backup. Those that ran in the backup are now charged until their ends. |
| Jobs are also stopped to grow or to empty a server | These are documented features of 0.3. [Early stops](four-rules-had-become-weaker.md) are no longer the default. |
| A job with restarts and no limit is ended for the calendar | Only if it was let in on that condition, as the manual says. |
| A changed calendar or an extension puts a latest start off | Otherwise one waiting job could forbid a maintenance. The job's history says so. |
| A gang whose servers were all ready waits for one that then falls silent | A task may have begun there, so to give up would fail a job for an agent's restart. A fence ends the wait. |
