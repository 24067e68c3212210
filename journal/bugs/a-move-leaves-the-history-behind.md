# Moving replicas left the history behind

An independent test of the operator's tools found it. The runbook stops the replicas and then takes a backup. That failed on any site with a
history, since only the replicas' API gave out records.

If this machine's replica does not answer, the backup reads its history's file, and checks each record against the chain as before. It finds
the data folder from the command line of the store's member, which must be running for any backup. An option for the folder was rejected,
since the documented command must work as it is.

`tests/end_to_end/test_history_in_backups.py`.
