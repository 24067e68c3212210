# A trainer in the background was killed, and shown as saved

**How it showed.** Of two trainers in one script, the one started with `&` was killed at half of the save limit. The stop was `saved`. An independent test of stops found it.

**The cause.** It was taken for a service, whose end nobody looked at.

**The fix.** A service has all of the limit that no trap needs. If it stays or fails, the stop is `unconfirmed`, unless `--trainer` names another. Declining would have refused every script with a TensorBoard, and signalling both at once can take away a server that the trainer's last step needs.

**The test.** `test_but_unless_the_trainer_is_named_it_may_have_been_another` in `tests/agent/shim/test_wrappers.py`, and `tests/scheduler/core/test_spoilt_saves.py`.
