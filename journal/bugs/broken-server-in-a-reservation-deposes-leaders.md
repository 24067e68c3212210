# A reservation by count stood every replica still, and a server that it could not replace did so every 5 s

**Who found it.** An independent test of the system at its limits. The pause as a reservation is made was a known issue.

**How it showed.** With 48,000 running jobs, one drained server of a reservation of eight brought an election every 5 s, until it was back.

**The cause.** To choose a server is to judge every placed job. The leader did so at each look, in one turn, though nothing had changed. Every replica did it again in the entry.

**The fix.** The replica that proposes chooses, in steps, and the log checks the choice. One that a rival has overtaken is made again. After a search in vain, the next tries only the servers that have changed.
Servers that are not free before the entry ends are now left out before the rest are ranked, and not after.

**What it cost.** A reservation by count still takes its replica about a second at 100,000 servers. A replica that is very busy may not finish within a request's time, and the client then tries again.
A command that brings no choice, which the API never sends, is still chosen for in the entry.

**The tests.** `test_a_server_that_cannot_be_replaced_costs_only_what_changes` and the three around it, in `tests/scheduler/core/test_calendar_work.py`; `tests/scheduler/api/test_reservations_by_count.py`; the calendar's cases in `tests/scheduler/growth`.
