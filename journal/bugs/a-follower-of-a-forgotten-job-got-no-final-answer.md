# A follower of a forgotten job got no final answer

**Found by** an independent check of the promises, which hung. After a restore onto new disks it sent a submission again until the answer was final, and only then ran `hocket trust-machines`. It is in no release.

**Cause.** A number that may still come back is answered with `unavailable`, so that `hocket wait` goes on. A submission that depended on it got that too, for as long as an operator took.

**Fix.** Such a submission is refused with `not_found`, as in 0.5, and told when to try again. A first try used `conflict`, which the simulation rightly did not expect.

**Test.** `test_a_follower_of_such_a_number_gets_a_final_answer_and_can_be_sent_again`.
