# An outage hid which clock had not jumped

**How it showed.** In an independent test of the replicas, two clocks jumped 25 hours ahead, and all replicas were then stopped for 10 s. A job was ended for the next day's maintenance.

**The cause.** A steady clock was one within 5 s of the date that the log's uptime gives. The uptime lacks such an outage, so none was.

**The fix.** That date is a lower bound. The log records that its date has jumped away from a steady clock, until all agree again. Meanwhile the earliest clock that is not behind it counts as steady, though it makes no job leave sooner than both that bound and most clocks would.

Adding the outage's length was rejected. Only the doubted clocks measure it, and an election between two replicas that disagree would then make the one that is ahead look steady.

A first try had no such record. One clock that lost time in an outage then looked steady, and jobs left late.

**Its cost.** One field.

**What stays.** Two clocks that jump during an outage look like a longer outage, in which the third lost time. Most clocks then prevail.

**The tests.** `test_an_outage_does_not_hide_which_clocks_have_jumped` and the two after it, in `tests/scheduler/test_calendar_clocks.py`.
