# A restore killed the jobs on a machine that had replaced another

**How it showed.** The backup was from before a server's machine was replaced. The old machine was on, and registered first after
the restore. When the new one registered, its job was killed as an orphan. An independent tester of the operator's tools found it.

**The cause.** The first registration ended `Server.restored`, though it came from a machine that knew nothing.

**The fix.** A machine with another launch table, and newer credentials that date from before the restore, finds the server
`restored` again, so its jobs may finish. One that an operator has released in between is stopped instead; only revoking the old
machine's credentials keeps it from being released.

**The test.** `tests/scheduler/core/test_forgotten_replacements.py`.
