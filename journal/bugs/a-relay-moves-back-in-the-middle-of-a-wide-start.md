# A relay moved back in the middle of a wide start

**Found by** `bench/run peak` at 100,000 servers, on a machine that was short of cores. An owner of 16,000 servers had not run after 70 s.

**Cause.** Exactly 30 s after a storm, two relays took 17,000 agents back to the replica that they prefer. That was 2.5 s after the owner's placement. In the next 9 s servers were marked silent 26,000 times; why was not traced.
One stayed so for 15 s, which withdrew the start. Some 300 a second then kept falling silent, and the next 23 placements were refused, each for one server.

**Fix.** A replica's answer to a hail says whether there is a rush, a wide claim or a wide start. A relay does not move back meanwhile, for 10 minutes at most.

**Cost.** Relays may be unevenly spread for that much longer.

**Not mended.** A placement is still refused if any one of its servers has just fallen silent, though a start on standby bears with that for 15 s. So a steady trickle of silences keeps a wide job waiting. The scene was not run again.

**Tests.** `test_a_relay_does_not_move_back_during_a_wide_start_unless_that_never_ends`. For what is left, `test_a_wide_job_is_placed_while_its_servers_take_turns_to_be_silent_for_a_moment` is expected to fail.
