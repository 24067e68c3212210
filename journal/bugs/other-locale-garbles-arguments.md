# Another locale garbled a job's arguments

**How it showed.** Under Latin-1 a job wrote to another file than was named, and `hocket jobs` could end in a traceback. An independent test of the clients found it.

**The cause.** The command decoded by its locale, and the agent encoded as UTF-8.

**The fix.** In such a locale the command starts anew in Python's UTF-8 mode. Other bytes are then refused, as in any locale. A program that uses the Python client still decodes by its own.

**The test.** `test_a_locale_that_is_not_utf_8_changes_no_bytes` in `tests/slurm/test_submitting.py`.
