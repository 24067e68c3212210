# A source in shared memory seemed untouched

**Found by** an independent check of the promises. A handler's save raised half-way in /dev/shm, and was copied over the whole checkpoint. So it was with a space in the path, and with a list in a variable.

**Cause.** Patterns guessed the command's sources from its text, and a source that they missed counted as unchanged. It was their fourth special case.

**Fix.** The patterns are gone. A restricted bash with no programs and almost no builtins rehearses the command, and stand-ins for the copying tools report their real arguments. Any error means that nothing is known. The search for evidence of a save still reads the text, since a miss there only gives `unconfirmed`.

**Cost.** Without bash, or with `cd`, a handler's error always counts as a failed save.

**Tests.** `tests/agent/shim/test_rehearsal.py`.
