# Some cuts give a --requeue script no restart (open)

**How it showed.** The script fails for good after a cut between two probes, or long after a cut if its step has kept printing. It was a known issue.

**The cause.** It must run again for a cut, and never for its own failure. In these cases `srun` sees the same for both.

**The fix.** None was built. A cut that drops none of Hocket's packets leaves it nothing to see, and more probes only shorten that time. A step that prints every 30 s and exits with 1 may be a hung trainer beside a monitor, or a sound one that trained on and crashed. Counting every cut would run the second again, which its user forbade.

**The test.** `test_it_runs_again_after_a_cut_of_a_moment` in `tests/end_to_end/test_cuts.py` and `test_also_if_a_monitor_has_printed_while_it_hung` in `tests/client/test_standstill.py` are expected to fail.
