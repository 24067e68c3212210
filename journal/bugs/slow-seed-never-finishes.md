# A slow seed started over for ever

With one replica off, a seed that took over 30 s to pass on was given up by its maker while the other was still
fetching it. An order was likewise dropped after 60 s.

The limits on having no leader, and on an order's life, ran on while the members were at work on their proposal.

Neither runs while a member that is promised to the proposal, and reaches the seeder, is still at work. One that
fails or hangs drops its promise or counts as missing, so the wait still ends. It cost nothing.

`tests/store/test_restoring.py`: `test_a_seed_may_take_longer_than_any_limit_to_make_and_to_pass_on`;
`tests/store/test_rules.py`: `test_a_seeder_waits_for_those_that_fetch_its_seed_but_not_for_those_that_cannot`.
