# A revocation was confirmed, and did nothing

**How it showed.** `hocket revoke server NAME` revoked the number of a removed server of that name. A mistyped name or
the wrong role was confirmed too.

**The cause.** Names were looked up in `cluster.toml`, which is read only when the store is new, and nothing checked
that the identity had credentials.

**The fix.** The scheduler is asked for a name's number, an identity to which the folder has issued nothing is
refused, and what was revoked is printed. The cost: without a scheduler, a server must be given by number.

**The test.** `test_a_servers_name_means_the_server_that_has_it_now` and
`test_a_revocation_that_names_nobody_is_refused`, in `tests/scheduler/test_revocations.py`.
