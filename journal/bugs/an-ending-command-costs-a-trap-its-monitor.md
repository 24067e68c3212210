# A trap lost its background job while a command was ending

A test failed once on a busy machine: the shim had killed a background job before the trap that was to kill it. The shim does that once a
shell sleeps with no command of its own, and it did not count a command that had begun to exit. It does now.

The cause is from reading. About 140 more runs on four crowded cores did not repeat the failure, so the new test forces that state.

`tests/agent/shim/test_waiting_shells.py`.
