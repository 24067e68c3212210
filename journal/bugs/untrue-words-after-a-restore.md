# Four answers were untrue after a restore

Independent tests of the core led to them. Each has a test in `tests/scheduler/core/test_restored_ends.py`.

| how it showed | the cause and the fix |
| --- | --- |
| `requeue` said that a script would be queued, and it was held. | It overlooked the restore, and now refuses, as it does for a stoppable job. |
| A retried submission did not say that its job was held for its key. | The answer to a duplicate left that field out. |
| `why` advised a release that is always refused. | It saw only the hold. A job's details now say whether it can be released. |
| A dependency on a forgotten job was refused as if that had "finished long ago", while the runbook said that it "counts as failed". | That sentence had been about a job whose *end* is forgotten, and got into the wrong row when the page was shortened. No release did what it then said, and that would run an `afternotok` job for one that succeeds. The refusal now names the restore. |
