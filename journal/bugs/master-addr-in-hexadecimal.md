# Under c10d, `MASTER_ADDR` can be in hexadecimal (open)

**How it shows.** It may be `0X0a.0.0.7`, which a program with its own parser of addresses can refuse. Trials of
[the order of ranks](../rank-order.md) found that with gRPC, which is therefore told to use the C library.

**The cause.** torchrun sorts servers by the text of their addresses, so each gets a spelling that sorts in its planned place.

**No fix was built.** The first server's address must sort first, and the other spellings mostly sort before a plain one.

**The test.** `test_the_address_that_becomes_master_addr_is_one_that_any_resolver_reads` in `tests/model/test_rendezvous.py`.
