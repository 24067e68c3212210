# Replicas disagreed on which job had been queued longest

**How it showed.** A replica that had begun from a snapshot put a job that was released a moment ago first in `GET /v1/queue`, and so in
the dashboard's "Longest in the queue". An independent check of the promises found it. No start was affected.

**The cause.** The list was in the order of an index, which a snapshot does not keep.

**The fix.** It is sorted by the age that the planner and the metrics use, and then by number.

**The cost.** The request reads the whole queue, in slices, and sorts it.

**The test.** `tests/scheduler/api/test_queue_order.py`.
