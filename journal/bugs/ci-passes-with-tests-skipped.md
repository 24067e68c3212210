# CI passed with tests skipped

**How it showed.** If PyTorch or a Debian package could not be installed, its tests were skipped and CI passed.

**The cause.** `make test` is meant to work without them, and CI only ran that. A failed install of PyTorch was also
recorded as done.

**The fix.** `.ci/run` fails unless all of them are there (`python -m tests.installed`), and a failed install is tried
again.

**The test.** `test_ci_fails_if_a_tool_could_not_be_installed`, in `tests/test_ci.py`.
