# Servers did not hear that an array was approved

**Found by** a fresh seed (89) of `test_no_job_is_stranded`: a release changed a task's orders, and its server was not told.

**Cause.** A running element's launch has the array's sealed submission, with the date of its credentials. An operator's release after a revocation changes that date, in the array's record alone. The harm was small: after a restore that lacks the array, it would have been held once more.

**Fix.** That release tells the servers of the array's placed elements.

**Cost.** One pass over those, only for such a release.

**Test.** `test_the_servers_of_its_running_elements_hear_that_an_array_is_approved`.
