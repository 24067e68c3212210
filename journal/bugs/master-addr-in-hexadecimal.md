# Under c10d, `MASTER_ADDR` was in hexadecimal

**How it shows.** It may be `0X0a.0.0.7`, which a program with its own parser of addresses can refuse. Trials of
[the order of ranks](../rank-order.md) found that with gRPC, which is therefore told to use the C library.

**The cause.** torchrun sorts servers by the text of their addresses, so each gets a spelling that sorts in its planned place.

**The fix.** The first server keeps its plain address, and the others get IPv4-mapped spellings, which sort after it and which strict parsers take.
That option was first rejected for two reasons. It ordered only 5,457 servers: spellings of the first byte now multiply that by 2 to 5. And a server that is
its own first gets colons, which spoil `tcp://$MASTER_ADDR`: a command with `--standalone` now keeps plain addresses. One inside another script does not.
Spellings of `localhost` would fit in a URL, but name the wrong machine in a world of several servers that lacks the first.

**The tests.** `tests/model/test_rendezvous.py`, and with real torchrun `test_the_c10d_rendezvous_keeps_an_order_that_is_not_ascending`.
