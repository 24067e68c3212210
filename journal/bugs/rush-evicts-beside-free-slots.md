# Many small owners at once evicted borrowers beside free slots

150 owners of one accelerator had nine servers evicted, though 150 lent servers each had a free slot. An independent test of loans found it. Starting owners in bulk had caused it.

That path priced a lent server by all its borrowers, and never looked at its vacant slots.

It now takes the fullest server with enough vacant slots first. That costs one pass over the servers for each size in a call.

`tests/planner/test_rush.py`: `test_nor_while_the_free_slots_of_lent_servers_hold_them_all`.
