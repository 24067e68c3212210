# Slow calls to the store each cost a TLS handshake

Found in a profile of a maintenance at 100,000 servers, where handshakes took 9% of the leader's thread.

A call that has no answer for 0.1 s begins to look for a new leader of the store. On a busy replica every call took that long. Its answer cancelled the look, which closed that connection. So the busier the replica, the more handshakes it made.

One task now looks for all slow calls to a member, and is never cancelled. This may be part of why a busy machine starts no job for half a minute, which is still not traced.

`tests/store/test_new_leader.py`.
