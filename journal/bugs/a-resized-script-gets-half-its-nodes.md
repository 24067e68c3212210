# `hocket submit -n 16` gave a script half the nodes that it was laid out for

**Found by** an independent test of the clients. With four tasks a node, a sweep did half its work and succeeded.

**Cause.** The option was applied twice: to the script's lines, which made four servers, and then over the job's size, which made two.

**Fix.** For a script it is applied only to the lines. A range of sizes with such a layout is refused, since its two ends would count different things.

**Test.** `test_a_script_that_is_resized_gets_every_node_that_its_tasks_need` in `tests/slurm/test_submitting.py`.
