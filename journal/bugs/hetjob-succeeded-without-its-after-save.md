# A heterogeneous job succeeded without its `--after-save`

An independent test of the fixes found it. The command ran only on the first component's servers. Where a later component had it too, its failure was dropped, and it had only the grace. The job was `COMPLETED`, and `afterok` ran.

**The cause.** A later component is evicted once the script's part has finished, and by then the job's outcome stands.

**The fix.** The mix is refused by name, unless only the first component has the option and no other has GPUs. To honour it, the script's outcome would have to await every other part's.

**The cost.** A job whose later GPU components save nothing is refused too.

**The test.** `test_what_cannot_be_honoured_is_refused_by_name` in `tests/slurm/test_components.py`.
