# A job's own crash got a free restart while its relay was cut off

**How it showed.** An independent check of the promises saw it once, in an outage of the store. All three tasks of a job exited with 3
by design, and it ran again without using a restart.

**The cause.** An agent marked its unheard failures as cut off when any one machine did not answer. Here a relay did not, though a
replica's machine did a moment later. With over 15 s of silence, `behind_a_cut` then excused the crash.

**The fix.** Only a replica's machine counts. A server that is cut off tries one after its relays, and its unheard failures are marked then.

**What failed.** At first a silent relay also ended a cut that a replica had shown, so a late crash in a real cut failed its job. An independent test of the fix found that.

**Not traced.** That job's last reason came from `silent_at_the_crash`.

**The test.** `test_nor_does_a_relay_that_is_cut_off_while_the_replicas_machines_answer` in `tests/scheduler/core/test_dead_time.py`.
