# A maintenance of a full site deposed leader after leader, and began with its borrowers still there

**Who found it.** An independent test of the system at its limits.

**How it showed.** At 100,000 servers, a maintenance that was announced a minute ahead brought 21 elections. 45 s into it, 191,607 accelerators were still lent.

**The cause.** The leader judged all placed jobs in one turn (2.1 s), and proposed 51,502 evictions, thousands to an entry. It was deposed, and its successor began the same look.
Every job had the same notice, however many had to leave.

**The fix.** Every replica keeps the jobs that must leave, a slice at a time. The leader tells them in batches, and begins earlier in proportion to their number. [The design](../calendar-at-peak.md) has the figures.

**What failed first.** One batch at a time. It ended the elections, but told only 650 tasks a second, and 48,136 accelerators were still lent.

**What it cost.** Followers judge jobs too: about 2 s of the thread after a change of the calendar, if an entry is near. With over 5,000 tasks to leave, the first lose a second of work for each further 1,000.

**The tests.** `tests/scheduler/test_calendar_watch.py`, and the first five of `tests/scheduler/core/test_calendar_work.py`.
