# A time limit failed a job that had just finished, in Megatron's way

**How it showed.** `bench/run recipes` put a time limit in the seconds between a job's last line and its exit. The job failed, despite `--requeue-at-limit`.

**The cause.** The recipe kept its handler to the end. So it was signalled after its last `touch`, and exited with 0 and an unchanged checkpoint, which is a failed save.

**The fix.** The recipe ignores the signal from just before that `touch`. With the default action, a signal that was already on its way would kill a rank. A later stop is declined, and a later limit waits for the exit. The shim cannot take such an exit for a success, since a trainer that leaves without saving looks the same.

**The test.** `tests/end_to_end/test_recipes.py`, `test_megatron_s_way_is_no_trainer_once_it_has_said_that_all_is_saved`.
