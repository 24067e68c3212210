# Replicas listened only on loopback where a machine's own name is 127.0.1.1

**How it showed.** On nodes with Debian's usual /etc/hosts, a guest never served. A site's own replicas and relays had the same fault. An independent test of guests under a real Slurm found it.

**The cause.** Each listener bound whatever its own name resolved to.

**The fix.** `listening_host` gives all addresses for a name that resolves to loopback. An address, or `localhost`, is still bound as it is given.

**The cost.** Such a replica is reachable on all of its machine's networks. Every port asks for credentials.

**The test.** `tests/site/test_own_name.py`.
