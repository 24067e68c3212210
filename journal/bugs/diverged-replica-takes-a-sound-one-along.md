# A replica that had found itself wrong took a sound one along

Found by an independent test that changed bytes in a leader's memory. In 3 of 67 tries a sound replica reloaded too. That test could not repeat it at will.

A replica whose own check had failed still published its next digest before it reloaded. If only one other digested that entry, the two differed with no majority, and so both reloaded.
Busy replicas now seek the entry that another has digested, which may have made that likelier.

It now reloads at once, and publishes nothing first. The test forces the case. That it explains those three tries is an inference.

`test_one_that_has_found_itself_wrong_takes_no_sound_one_with_it` in `tests/scheduler/replication/test_comparison.py`.
