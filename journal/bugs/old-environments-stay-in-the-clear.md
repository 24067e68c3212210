# Environments from before an upgrade stayed in the clear

**Found by** a reading of the [design's own limits](../sealing-environments.md).

**Cause.** Sealing was done only at submission. Formats 1 and 5 kept an environment inside the spec, where a backup did not seal it either.

**Fix.** The migration seals clear pieces, and moves an environment out of a spec into sealed ones. Sealing needs no nonce, so replicas with the same key still get the same state. Sealing by a command after the first election was not built, since the first snapshot would have had the clear text. The earlier release's snapshot is deleted with the first new one, and its last 32 entries with the next. As with any deleted value, etcd's files may hold them for longer, and older backups keep them.

**Tests.** `tests/scheduler/upgrade/test_environments.py`.
