# In a flood, a submission had no definite answer for 30 s

Seen once, while a benchmark filled 100,000 servers. Its logs were not kept, so the cause is inferred from the code, and the fill was not run again.

Once the log's burst is used up, submissions queue at the leader, which dropped none. After 2.5 s a client sends its submission again, and the copy queued behind the first, which nobody awaited any more.

The leader now drops a submission that has waited 1.5 s for room, and tells its replica, which answers `retry_later`. That is definite, since a proposal is sent to each epoch once. It counts only while that epoch lasts.
Users also get equal bytes, so only those who flood wait.

`tests/scheduler/replication/test_inbox.py`.
