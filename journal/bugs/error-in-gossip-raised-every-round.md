# An error in asking one supervisor was raised again in every round

It was found by reading. An unforeseen exception in the request to one other supervisor would have stopped every
later round, and with it all of this member's decisions.

The finished request was taken off the list only after it had been awaited, so one that raised stayed there.

Such an error is logged, and that member counts as missing for the round. It cost nothing.

`tests/store/test_peers.py`: `test_an_error_in_asking_one_member_spoils_no_round`.
