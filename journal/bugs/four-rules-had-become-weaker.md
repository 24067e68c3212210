# Four rules had become weaker than in the first releases (three are open)

An independent comparison of the manuals found them. The open ones have expected failures in `tests/scheduler/core/test_weaker_rules.py`. No fix of those was built.

**A first attempt could be moved within `--min-run`.** That was the default of a new site, and [gained no goodput](../ranges-of-sizes-in-the-planner.md).
It now takes `hocket stops on --early`. A site that has it keeps it, since it is stored like an operator's choice. `test_a_regular_site` in `tests/site/test_cluster_file.py` shows the default.

**A save that the hardware spoilt bars no recipe.** A barred recipe is asked to save neither for a sick server nor for a reservation, and only a save lifts the bar.
Saves are spoilt most often on sick servers. So the old rule would let one dying server keep all of a user's like jobs on the next, against the promise that they leave it.

**A change of the calendar can put off a latest start.** If a new entry covers every start up to the latest, P14 and P18 cannot both hold. The only other way out is to refuse the entry.
Then any user's waiting job could forbid an urgent maintenance, and would be started on servers that are about to be switched off.

**A gang that was ready waits for a server that then falls silent.** The log is the same whether that server died, or its agent did just after starting the task.
In the second case the job trains soundly, and may never run twice, so a stop would fail it for an agent's restart. Nor could it run again before the fence, which ends the wait anyway.
Only its other servers would be free sooner. To gain that safely, agents would have to report whether their shims have met, and give up in one step.
