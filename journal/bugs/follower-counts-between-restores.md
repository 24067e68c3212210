# `hocket logs -f` never reached a job that was released after a second restore

**How it showed.** It asked for every attempt number between the two restores, a thousand for each second, and called each missing. A review found it.

**The cause.** It knew of the jump in numbers only at a job's first release.

**The fix.** It takes any gap of a thousand or more for a release, and goes on from the first attempt since that. It still says that the attempt
before the release is missing, since one may have run and been forgotten.

**The test.** `test_a_released_job_is_followed_from_its_first_attempt_since_the_restore` in `tests/client/test_following.py`.
