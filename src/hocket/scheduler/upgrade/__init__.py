"""Opening what an earlier release stored, in format 1, 5, 6 or 7. No old rule is kept here.

old_release       has 0.4 itself replay such a snapshot and log, to a snapshot of format 7
release_0_4.pyz   its state machine, which `make packed-release` builds and nobody edits
migration         turns that snapshot, or a record of the history, into today's format
records           how each kind of record has changed since format 7
"""
