# A `--requeue` script failed for good, minutes after a cut (partly open)

**How it showed.** A cut hangs a collective, which times out 10 or 30 minutes later. The script got no restart. A review of the known issues listed it.

**The cause.** A cut counted for only 15 s.

**The fix.** It also counts if the step has printed nothing since, but for its last words, for up to 35 minutes. Counting it for the whole step would have excused
every later crash of a job that had trained on for days. The cost: a quiet step that fails by itself in that time uses one restart. One that keeps printing while it hangs gets none.

**Still open.** A cut of under 3 s, or a brief one as a step starts, may leave no trace in `srun`'s connections. Probes that were quick enough would also count
every lost packet, and no rate sees a cut that falls between two.

**The tests.** `test_also_if_it_has_stood_still_for_long_since` in `tests/end_to_end/test_cuts.py`, and `tests/client/test_standstill.py`.
