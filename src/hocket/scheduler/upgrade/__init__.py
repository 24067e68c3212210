"""Opening what an earlier release stored, in format 1, 5, 6, 7 or 8. No old rule is kept here.

old_release       has 0.4 and 0.5 replay such a snapshot and log, to a snapshot of format 8
release_0_*.pyz   their state machines, which `make packed-release` builds and nobody edits
migration         turns that snapshot, or a record of the history, into today's format
records           how each kind of record has changed since format 8
old_history       turns a finished job of format 6 or 7 into format 8
"""
