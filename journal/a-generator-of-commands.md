# Does the generator of commands find bugs?

`tests/scheduler/generated` sends every command to the pure core, with the real planners. It was written after the bugs that it is meant to find were known,
so we ran it on 0.3's source, less the one command that is new.

| its jobs | seeds | planner hangs | planner raises | the wide range's halt |
| --- | --- | --- | --- | --- |
| as first written | 0 to 239 | 58 | 22 | **0** |
| with the widest range at the longest limit | 0 to 95 | not counted | not counted | 6 |

So at first it missed the worst bug. It had a wide range and the longest limit, but they seldom met, and that range passes the year 9999 only if it starts
on one server. Extremes that multiply must be sent together.

It also never revoked anybody's credentials, since it misspelt the identity. It had no outage, no forgotten job with holdings, no remembered end and no objection.
Its checks compared the state with itself. They now ask the API's own views and `sinfo`, split usage at random dates, and demand that a job which is not named
is asked to leave once that is due.

With all that, today's source passed seeds 0 to 499 of the streams, and 0 to 149 of the views.

**What it cannot find.** It knows no right answer beyond its invariants. An independent test found eleven wrong answers on a source that passed it, most where
an outage or a restore meets another feature. Its restores do not roll the state back, and its agents remember nothing.
