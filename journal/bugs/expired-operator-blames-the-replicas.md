# `hocket store status` said to start replicas that ran

**How it showed.** An independent test of the operator's tools ran it with expired credentials. All members were shown as silent.

**The cause.** A refused handshake looks like no answer.

**The fix.** Every command of the store, and the doctor's check of it, first looks at its own credentials' date.

**The test.** `tests/store/test_expired_operator.py`.
