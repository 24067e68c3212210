# Strangers' floods made `/healthz` answer 429

A probe without credentials got 429 while other strangers flooded the replica. Whatever acts on that probe would have
restarted a sound replica, or sent it no more callers.

All callers without credentials have one share of the replica, since it cannot tell them apart.

Their probes of `/healthz` and `/readyz` now have a second share, so no other flood touches them. A flood of probes
still makes probes wait, which is what slows it down. But after that wait, a second at most, a probe is answered and not
refused, since the answer costs no more. The cost is that strangers can now use two shares.

`tests/scheduler/api/test_floods.py`: `test_one_stranger_s_flood_does_not_fail_another_s_probe` and
`test_probes_wait_only_for_each_other_and_are_then_answered`.

A review found it.
