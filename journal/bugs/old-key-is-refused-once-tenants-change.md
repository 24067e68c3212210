# A key whose job was in the history was forbidden, once its user had left the tenant

**How it showed.** A repeated submission was refused, and not answered with its job. An independent test of the running system found it.

**The cause.** The tenant was checked before the key, and only a doubt about the key has the history asked.

**The fix.** The key comes first. Either refusal changes nothing, so old entries replay as they did.

**The test.** `test_a_stored_key_is_looked_up_though_its_user_has_left_the_tenant` in `tests/scheduler/history/test_in_the_state.py`.
