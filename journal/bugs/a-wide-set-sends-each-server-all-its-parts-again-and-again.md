# A wide set sent each server all its parts, again and again

**Found by** an independent test at 100,000 servers. A set of 128 parts took 45 s from its placement to run, and 15 s to cancel.

**Cause.** Every launch listed all parts, and that list was made and encoded for each server. Whenever a part got or left its place, all the set's servers were told anew, even those on standby. Each part's reports were also a command for each relay.

**Fix.** A launch on standby has no list. The list is made once for an entry, and crosses once to each relay. Parts that have begun hear of a move in a paced pass, which serves any number of moves. A script's own server is still told at once. [The design](../orders-and-reports.md) has the figures.

**Cost.** In a set of thousands of servers, `HOCKET_PARTS_FILE` may be a few seconds late.

**It caused one bug.** A part that was already stopping got a new ticket when its set failed, and was told only by the chance that everybody was. The generated streams showed that. The set's end is now among an attempt's orders.

**Tests.** The first three of `tests/scheduler/agents/test_work_of_orders.py`, and `test_a_part_that_is_already_stopping_gets_a_new_ticket_when_its_set_fails`.
