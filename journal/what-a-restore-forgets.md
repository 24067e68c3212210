# What a restore forgets, and a late or wrong clock

The known issues had five ways in which a job could lose work after a restore, beside a training, or
at a calendar entry. Most had only been read from the code. Each that is mended here was first shown by a test.

## The size of a range

A job that waited in the backup could run at 16 accelerators, save, and after the restore resume at 32.

| option | verdict |
| --- | --- |
| Agents report the sizes of the tasks that they began | Not built. A fenced server, an emptied disk or a pruned log says nothing, and that looks like a job that never ran. |
| A released job gets its full size | Not built. It is as wrong, only predictably. |
| The release names the size, and is refused without it | Chosen. The operator must ask the job's user in any case. |

The line was too narrow. A backup that has the first attempt still starting does not know the size either,
since that start may have been withdrawn and made again at another.

## CPU jobs beyond the margin

A job that could not run again, and no longer fitted the margin, was let out of it, and failed when a training came.
Now every CPU job either keeps to the margin and is never ended, or borrows.

- If servers shrink while it waits, it waits for one whose margin holds it, and keeps no server from others meanwhile.
  If its own shrinks while it runs, it stays.
- A released job that is too large for the margin borrows, and is held again if a training ends it.
  Queueing it again would be kinder, but a release promises one run. Refusing the release would cancel its dependents.
  Letting all released jobs borrow would have sent small ones, which were safe, back to the operator.

## A delayed launch

A silent agent may have begun its task in time, so the scheduler cannot withdraw the start: for a gang that would fail a sound job.
Once the job could no longer be placed there, its unstarted tasks get the order to stop unless they have begun. One that had not
is reported as unstarted, and the job is queued in its old place.

## A leader's clock

Dating every entry by the replicas' median clock would mend placements too. It was not built: a delayed greeting would
move the log's dates back, and keys and promised starts rest on those. So only the proposal that a job should leave waits until most
clocks have reached its time. Placements still go by the leader's clock, as P18 says.
The price is that with one of three replicas down, a follower's slow clock makes jobs leave late.

## Not mended

- A job whose recipe has failed to save is still not asked to leave. `hocket requeue` asks it.
  An independent check kept it among the losses, with a job that a wrong clock lets in: both lose their work when the servers go off.
- A gang's port after two restores. Turning the reserve by the restore's date would pass the test, and still collide once in 16.
  The first server's agent could remember its ports, but not through an emptied disk, and firewalls open only 16 of them.
  The one complete cure found is to start no gang until every server has reported or been fenced.
