# Fencing without a person

A dead server held its jobs until somebody typed `hocket fence`, and the reference site loses a dozen a
day. Switching the server off makes the fence true. The danger moves to the switch: it kills real jobs,
and nothing can call it back.

## A deposed leader's late power-off

A leader decides, is paused, and wakes after its successor has fenced the server, somebody has mended
it, and new jobs run there.

- **Check the epoch just before the command.** The pause can come after the check.
- **Give the command a deadline.** The same, and fence agents take none.
- **Keep every switched-off server drained until an operator says so.** The operator cannot know that
  a paused replica still holds a command.
- **An order in the log, which only its own replica closes.** Chosen. The server takes no job while an
  order is open, so the late command finds it empty. The price is a mended server that idles while that
  replica is down. The order is also the place where the limits are judged, so they survive a change of
  leader with no further work.

A replica that restarts closes its old orders only after the command's time limit. `timeout` enforces
that limit, and outlives the replica. Not covered: a restore forgets the orders made since its backup.

## A server that comes back

The fence names the incarnation and the silence from *before* the command ran. A server that has been
heard since fails that test, whether it rebooted or a wrong plug was pulled. If it really is off, it
falls silent again and gets a second round.

## What counts as confirmation

The first plan was to ask for the status, and to fence at once if it said off. But "off" is exit code 2,
which is also what `sh` and Python give for a syntax error or a missing script. So `off` must exit with 0
and then `status` with 2, which no command with one fixed exit code can do.

## Partitions

"Many at once" first meant many that are silent now. Dead servers with no jobs are never fenced, so they
would add up and block everything. It now counts the silences that began within two minutes of each
other. That alone has a hole: as a partition heals, its last server has been silent for long, and alone.
So nothing may have stood in the way for the second half of the wait. And since a rack may have only two
servers, one of the rack must be heard.

## Health checks

The check after a job could run while the next job waits on the server, but a failure would then have to
send that job back. Instead the agent reports the exit only together with the check's result. Nothing is
placed in between, and every job ends later by the length of a check.

The check for NVIDIA accelerators has only met reports that were written by hand. The power command has
met Debian's `fence_dummy` and the lab's own, and no real switch.

## Results

`bench/run failures`, on a machine that was busy with other work:

| | target | three runs |
| --- | --- | --- |
| `dead_server_s`, with the leader dying too | 60 | 49.3, 50.1, 49.2 |
| the same without, nine deaths | | 39.3 to 40.6 |
| `hang_s` | 90 | 70.3, 72.2, 72.2 |
| `wrong_fences`, in 28 faults and 10 power-offs a run | 0 | 0, 0, 0 |
| `jobs_lost_to_bad_server` | 3 | **177, 9, 7** |
| the same, of jobs that take a whole server | | **177**, 3, 3 |
| the same, of small jobs | | **9, 9, 7** |

The 177 were one user's, under the earlier planner, which ignored the servers that a job should avoid.
Small jobs that are placed together are all lost before any failure is known. For a while they had a key
of their own, with no target. That hid a miss, so they count again.

To see that the schedules can fail, five safeguards were taken out in one run: the hold of an open order,
the fence's test of incarnation and silence, the rule for racks, the second half of the wait, and the
confirmation. Each brought a violation in its own schedule, 13 in all.

One run showed 36 violations that were the harness's own. It took any server that showed a reason for a
drained one, and silent servers now show one too. The API now says whether a server is drained.
