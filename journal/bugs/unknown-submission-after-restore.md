# After a restore, an unknown submission could not be settled

**How it showed.** On a site that had ever been restored, a submission without a key whose first try got no answer ended
as unknown. The key that the error gave was refused for ever, though it had made no job.

**The cause.** The client guessed that there had been no restore, and named that in its first key. It made a second key
only after a clear refusal, as it must.

**The fix.** The client asks a replica for the last restore before it makes a key, and remembers the answer for five
seconds. Keys are judged as before, so no job can run twice. It costs one small request for each command, and a field in
the answer of `whoami`. A submission that a restore overtakes still has its key refused, since it may have made a job.

**The test.** `test_an_unknown_submission_can_be_settled_after_a_restore` and the one after it, in
`tests/scheduler/test_restored_replicas.py`.
