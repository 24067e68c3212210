# A stop during an advised save needed a second save

**How it showed.** An independent test of stops had a time limit come during a save of 12 s, with 18 s allowed. The job was killed in its second save, and failed.

**The cause.** `save_if_asked` did not look for an ask when its own save had ended.

**The fix.** It parks at once, and the callbacks after their recorded step. That alone would fail a save whose last write came just before the stop, so the trainer says when the save began, and the shim looks for a change since then. Nothing is trained in between.

**The test.** `tests/agent/shim/test_whole_saves.py`, `test_a_stop_during_an_advised_save_needs_no_second`.
