# Cancelling a sweep's waiting arrays started their followers

**Found by** an independent test of cancellations in bulk. It came with them, and is in no release.

**Cause.** The pace put off one array's cancellation. The request took that for the array's own affair, and went on to cancel the job that it awaited.

**Fix.** Such an array ends its wave, and being put off ends the request, which the client sends again in order.

**Test.** `test_no_job_is_cancelled_before_an_array_that_the_pace_has_put_off`.
