# A large set's list of parts followed a move late

**How it showed.** A second reader found that the work on speed had weakened a promise, and its check. Over 128 servers, `HOCKET_PARTS_FILE` changed in a paced pass, of 2 s for each 10,000 servers.

**The cause.** The pace was meant for a wide set's end, when each part's end changed the list of all the others. It held for a single part's restart too.

**The fix.** A move is told at once, at the speed of any other order. A server that is still waiting for its turn is told once for all moves so far, so the work is bounded by the time that the moves take and one pass, and not by their number. Only if all the parts that would hear are being stopped, on over 128 servers and during a rush, does the news wait until the rush is over, for 10 s at most.

**What no design can avoid.** If moves come further apart than a pass takes, every server's file must change for each. That work is the promise itself. Relays that hand a list on would take it from the replicas, but not from the relays or the agents.

**The tests.** `test_a_set_hears_of_a_parts_end_with_no_pause` and the two after it, in `tests/scheduler/agents/test_work_of_orders.py`. The generated streams again demand that every server whose launch changes is among those told.
