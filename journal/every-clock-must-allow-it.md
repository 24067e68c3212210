# While clocks disagree, every one must allow a start

With one of three replicas down, a leader whose clock was wrong let jobs into a maintenance. The leader's agents had a casting vote on the date, but they notice a step only after some pings,
and a replica whose agents are at relays may have none. With two wrong clocks of three, the right one was outvoted.

No vote can tell which clock is right, and the calendar does not need to know. Each entry of the log now says how far the other clocks in reach are from its date, if by over 5 s.
The calendar's two filters ask each of them, so the planner and the validator agree, and an entry stays until it has ended by all. The agents' vote is gone.

| option | why not |
| --- | --- |
| Treat the whole span between the clocks as possible | A clock that is a year off would close every entry's servers at once. Separate readings close only what one of them says. |
| Ask only clocks that are not outvoted | It keeps the case of two wrong clocks. |
| Refuse in the validator alone | The planner would offer the same start again and again. |

The cost: one wrong clock now keeps jobs off an entry's servers for longer, and at first kept a reservation's own jobs waiting, which [has been mended](the-last-wrong-answers.md). `hocket why` names the clocks.
With a bare majority and a wrong leader, the dates of events are the leader's until the third replica is back. Jobs still leave for an entry by most clocks, since that can cost work.
