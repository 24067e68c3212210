# The order of reports decided whether a job ran again at its limit

A job with `--requeue-at-limit` reached its limit, and a shutdown cut one server's save short. If that was heard first, the job ran again. If a
peer's crash or loss was heard first, it failed. A lost server also failed it if it was heard before a peer's sound save, but not after.

The shims begin that stop themselves, so its record began with the first exit that showed it. Earlier exits were all counted as a failed save, and
once the job was failing, only an exit with the cause `time_limit` showed the stop.

Now earlier exits are kept as what they would have meant for the stop, and any save that nobody ordered shows the limit. A failure that is heard
before the limit is due still fails the job. `Job.early_outcome` is new, and `Reported.in_any_order` keeps older entries' effect.

Test: `test_at_a_time_limit_with_requeueing` in `tests/scheduler/core/test_order_of_exits.py`, which tries every order of three exits.

A review found it.
