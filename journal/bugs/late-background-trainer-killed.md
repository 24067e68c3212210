# A background trainer that started late was shown as killed, though it had saved

A review of [an earlier fix](slow-scan-beside-a-bystander.md) stopped `service & train & tail --pid=$!` while the trainer was
starting. The service left at once. The trainer set its handler over 10 s later, saved and left, and the stop still ran to its save limit.

While something is left in the foreground, the checkpoint decides whether a stop is over, and only for 10 s. Those were counted from the
service's exit, and never again.

They now begin anew whenever another trainer has come and left. It costs nothing.

Test: `test_a_background_trainer_is_seen_to_save_long_after_a_service_has_left` in `tests/agent/shim/test_wrappers.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_a_background_trainer_is_seen_to_save_long_after_a_service_has_left`.
