# One user's large scripts starved another's submissions

Found by an independent test of the leader's new inbox, which had caused it. Beside scripts of 200 KB, another user had 142 acknowledgements in 15 s and 20 unknown outcomes, against 912 before.

Users took turns by the proposal, and one that did not fit ended the entry for all. Once the log's burst was used up, each large one was followed by ten empty entries.

Lanes now get equal bytes, and one that does not fit is skipped. The entries that make up for a large one carry up to 8 KiB of small proposals, so they may be twice as many.
The same tester saw, by reading, that an operator's fence could pass its server's last report. A fence now waits among the reports.

`tests/scheduler/replication/test_inbox.py`.
