# Keys that expire without ever running twice

## The problem

History must be bounded. But a retry that comes after its job is forgotten looks like a new
submission. It must be refused instead.

## Options

None of this was a question of speed, so only the last was built.

1. Keep every key for ever. Unbounded.
2. Refuse keys that are older than a week by the scheduler's clock. This is wrong if the clock steps
   back, and wrong in a flood, when jobs must be forgotten sooner than a week.
3. The client sends the key's date beside it. But `hocket submit --key nightly`, run twice from a
   shell, would send two dates.
4. The date is part of the key, and the horizon is not a time but a record: the latest date among the
   keys that have been forgotten. An unknown key at or below it is refused. No clock has to be right.

The horizon is kept for each user. With one horizon, one client with a fast clock would get everyone
else refused. A key dated over an hour ahead must not raise the horizon either, or its user
would be locked out. Such keys were at first refused. That was a mistake, which an independent check
found: with only the leader's clock two hours behind, 147 of 147 submissions were refused. Now they
are accepted, and kept like undated ones if they are still ahead when their job is forgotten. The
same check pointed out that a leader eight days ahead would forget all history at once. So history
and usage now go by the log's own uptime, which moves at most two minutes between entries.

Option 4 alone would forbid keys that people choose, which they expect to work. Those are remembered
for good, 300,000 at most. When a user's share is used up, they are told to use dated keys.

## What is left

After a restore, dated keys from before it are all refused. An undated key that was first used after
the backup is simply unknown, and would run again. `docs/promises.md` says so.
