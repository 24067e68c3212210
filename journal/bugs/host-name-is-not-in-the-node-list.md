# A server's host name may be missing from the node list

**How it shows.** If an agent's `--address` is not its host name, `[ $(hostname) = $head ]` is false on every node. It was among the known issues.

**The cause.** The list has the addresses, since scripts take `MASTER_ADDR` from it.

**The fix.** The script gets [a `hostname` of its own](../doubts-about-launchers.md#three-leftovers-of-scripts). [What was weighed](../what-stays-open-on-servers.md) includes a host name of the job's own, which was tried.

**The test.** `test_a_server_with_another_address_is_listed_by_its_host_name` in `tests/end_to_end/test_peers.py`.
