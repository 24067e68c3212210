# `gc.freeze()` hid open files from a stop

An independent test of stops found that a `saved` stop lost the buffered rows of a file that was opened before `gc.freeze()`.
`flush_output` finds files with `gc.get_objects()`, which leaves out frozen objects. It now thaws them for the search, and freezes again.
The cost is that objects made since the script's own freeze are then frozen too. `tests/gate/test_what_a_save_needs.py` shows it.
