# A replaced machine threw its successor out again and again

A replica's machine was replaced under the same host name. When the old one was switched on again, each removed the
other's member from the store every second or two.

A claim kept a machine out only if its host name differed, and a supervisor joined without looking at the claim.

Newer credentials now win whatever the host name, a supervisor reads the claim before it joins, and the runbook
issues new credentials for a new machine. At first that also shut out, for good, a replica that came back with an
old disk and so with the credentials from before a renewal. So under one host name the older machine disputes the
claim, which is one more field in it, and takes it if the holder does not write it again within ten seconds. That is
what such a return costs. If the holder comes back, it wins again. Two machines with the very same credentials still
cannot be told apart.

`tests/store/test_members.py`: `test_a_replaced_machine_with_the_same_host_name_may_not_join`;
`tests/scheduler/replication/test_claim.py`: `test_older_credentials_of_one_host_are_refused_while_the_newer_are_in_use`
and `test_a_replica_whose_old_disk_has_older_credentials_comes_back`.
