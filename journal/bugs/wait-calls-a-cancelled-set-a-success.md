# `hocket wait` called a cancelled set a success

An independent test of the clients found it. If no part had failed, `wait` gave the first part, which had succeeded before the set was cancelled. A sound set whose dismissed server came first exited with 1.

The state did not say whether a part was cancelled alone or with its set. Now it does, and `wait` gives a failed part, else one that was cancelled with the set, else one that succeeded. Sets that 0.5 cancelled lack the mark, and count as cancelled part by part.

`tests/end_to_end/test_sets.py`: `test_wait_tells_a_set_that_was_cancelled_from_one_that_dismissed_its_server`.
