# A replaced machine threw its successor out again and again

A replica's machine was replaced under the same host name. When the old one was switched on again, each removed the
other's member from the store every second or two.

A claim kept a machine out only if its host name differed, and a supervisor joined without looking at the claim.

Newer credentials now win whatever the host name, a supervisor reads the claim before it joins, and the runbook
issues new credentials for a new machine. So a replica whose site folder is put back from before a renewal is
refused, with a sentence that says what to do. Two machines with the very same credentials still cannot be told
apart.

`tests/store/test_members.py`: `test_a_replaced_machine_with_the_same_host_name_may_not_join`;
`tests/scheduler/replication/test_claim.py`: `test_newer_credentials_take_a_number_from_a_machine_that_still_runs`.
