# A guest gave a replica to a node whose `hocket up` had died

**How it showed.** The site stayed down, though two nodes and every disk were sound. An independent test of guests under a real Slurm found it.

**The cause.** The steward chose from records that the nodes wrote when they joined.

**The fix.** Each keeper answers for the new term, and the steward chooses among those that have. A replica whose node dies later is still not moved within its term, since nothing proves that it has stopped.

**The cost.** A term begins about half a second later, or 8 s later beside a dead node.

**The test.** `test_replicas_go_only_to_nodes_that_answer_for_the_term` in `tests/guest/test_steward.py`.
