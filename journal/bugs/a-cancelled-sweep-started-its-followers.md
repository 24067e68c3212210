# Cancelling a sweep's waiting arrays started their followers

**Found by** an independent test of cancellations in bulk. One form of it is older than they are.

**Cause.** The pace put off one array's cancellation. The request took that for the array's own affair, and went on to cancel the job that it awaited.

**Fix.** Such an array ends its wave, and once it is put off, or such waves have taken 1.5 s, the request leaves the rest to the client, which sends them alone and in order.

**A first try failed the whole request,** to be sent again. A second independent test showed that 400 arrays then never finish within the client's 15 s.

**Test.** `test_no_job_is_cancelled_before_an_array_that_the_pace_has_put_off`.
