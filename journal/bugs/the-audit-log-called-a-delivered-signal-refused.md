# The audit log called a delivered signal refused

**Found by** an independent check of the promises. An operator's signal ended a job, its answer was late, and the retry was refused. It came with the line for refusals, and is in no release.

**Cause.** That line judged the request by its last try alone.

**Fix.** Only the try that noted the signal can note its refusal.

**Test.** `test_a_refused_retry_says_nothing_of_the_try_before_it`.
