# A job's own crash gets a free restart while its relay is cut off (open)

**How it shows.** An independent check of the promises saw it once, in an outage of the store. All three tasks of a job exited with 3
by design, and it ran again without using a restart.

**The likely cause.** An agent marks its unheard failures as cut off when any one machine does not answer. Here a relay did not, though a
replica's machine did a moment later. With over 15 s of silence, `behind_a_cut` then excuses the crash. That fits the first reason
that the job was given. Its last reason named another server's crash, so it came from `silent_at_the_crash`, which was not traced.

**No fix was tried.**

**The test.** `test_nor_does_a_relay_that_is_cut_off_while_the_replicas_machines_answer` in `tests/scheduler/core/test_dead_time.py`
shows only the first of those rules.
