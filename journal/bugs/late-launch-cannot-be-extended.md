# A job that started late could not be extended

**How it showed.** One second into its limit it was said to be too near it. An independent test of the running system found it.

**The cause.** The check counted from the placement.

**The fix.** It counts from the launch.

**The test.** `test_a_late_launch_can_be_extended` in `tests/scheduler/core/test_extensions.py`.
