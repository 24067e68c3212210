# The audit log showed a refused signal as sent

**Found by** an independent check of the promises, whose operator signalled jobs that were just ending.

**Cause.** The note is written before the shims are asked, and nothing followed their refusal.

**Fix.** A refusal by all of them gets a second note. Noting the signal only afterwards was rejected: a replica that died in between would leave a signal unrecorded.
So a refused signal is still listed, now with its outcome, and a checker that allows no line for it still objects.

**Test.** `tests/scheduler/history/test_refusals_in_the_audit_log.py`.
