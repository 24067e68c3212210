# A crashing set with a CPU part evicted borrowers during its pause

**Found by** an independent test of [the fix that let such sets evict](set-did-not-evict-in-its-reservation.md).

**How it showed.** Its history said that it would evict nobody for four minutes. Seconds later it had evicted a borrower, and ran.

**Cause.** The pause is enforced when a start is validated. Evictions for CPU jobs are stops, which come before any start, and their planner did not read the pause.

**Fix.** A paused CPU job recalls no borrower, and is looked at again when its pause ends. A set's CPU parts have the longest pause of all its parts.

**Cost.** A reservation's single CPU job that keeps crashing now pauses too, as the manual says of every owner.

**Tests.** `test_a_set_with_a_cpu_part_evicts_nobody_in_its_pause`.
