# A job ran into a maintenance unsaved, because another of its recipe had failed to save

**How it showed.** It was named, but never asked. It was among the known issues.

**The cause.** The calendar went by the planner's rule, which spares a recipe since a stop could lose work. But a maintenance loses
that work anyway.

**The fix.** Maintenance is an operator's word, and now has the rule of `drain --move`: only a job whose own last save failed is left
alone. It is asked at the last moment, may decline, and is still named in advance. A reservation switches nothing off, and spares it
as before.

**What it cost.** If that save fails too, the job runs again from its last checkpoint, even if the maintenance would have left it on.

**The test.** `test_a_job_leaves_for_a_maintenance_though_its_recipe_has_failed_to_save` in `tests/scheduler/queueing/test_calendar.py`.
