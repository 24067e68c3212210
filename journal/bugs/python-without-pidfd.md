# The agent died under conda-forge's Python

**How it showed.** An independent test of installing saw an AttributeError as the agent started.

**The cause.** A Python that is built for an old glibc lacks `os.memfd_create` and the calls on pidfds.

**The fix.** `site/linux.py` makes them through the C library under every Python, and the linter bans the standard names. A first try left that module out of the shim's archive, so every shim died.

**The test.** `tests/agent/test_bare_python.py`.
