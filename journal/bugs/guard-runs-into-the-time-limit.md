# A job whose trainers finished in time fails at its time limit

The network was cut from just before the trainers' end until after the limit. Their scripts were held for each other's word, and the job failed with nothing
published. An independent tester of the guard found it.

Time for which a wrapper is held counts against the limit. Two ways out were weighed, and neither was built:

- Let the script go on at the limit. But a peer that is cut off looks just like one that is being shut down, or that has reached its own limit and warned its
  trainer. Then the script would publish half a model.
- Stop the clock while a wrapper is held. But each shim has its own clock, so one that holds nothing would still end the job, and a job with a silent server
  would keep its slots past its limit, for good.

`test_a_job_whose_trainers_finish_in_time_succeeds_though_a_shim_is_silent_past_its_limit` in `tests/end_to_end/test_guard_limits.py` is expected to fail.

**Closed later** by [one procedure for every end](../one-procedure-for-every-end.md). The test is `test_a_script_that_finishes_is_untraced_and_needs_no_other_shim`.
