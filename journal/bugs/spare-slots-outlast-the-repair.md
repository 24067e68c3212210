# A job kept its extra slots after the repair of a shrunken server

**How it showed.** An independent tester of the queue suspected it. A job that needed two slots needed four while a server had
[half its memory](queued-job-fails-if-servers-shrink.md). After the repair it still asked for four, and would have been
charged for them. Under a quota of two it waited for ever.

**The cause.** Slots were counted again only upward.

**The fix.** They are also counted when a job is queued again, and for the queued jobs when a pool's smallest server may have
grown or gone. The agenda does that, a few hundred in each entry, and a job keeps its place. A small server that is only drained or
fenced still counts, since a job that has to ask again loses its latest start. Entries of formats 1 and 2 do as they did.
The cost is one pass over the queue for each such change.

**The tests.** `test_a_job_gives_back_the_slots_that_it_needed_only_before_the_repair` and the two after it, in
`tests/scheduler/queueing/test_shrunken_servers.py`.
