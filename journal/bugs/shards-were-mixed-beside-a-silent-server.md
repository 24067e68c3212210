# Shards were mixed beside a silent server

**Found by** a review of `--after-save`. The other servers copied their new shards beside the silent one's old shard.

**Cause.** A server that never announced its end was not awaited.

**Fix.** Beside such a server, each lists the command's paths. It copies nothing if one of its trainer's files would replace a namesake whose sibling, which differs only in a number, would stay. Never copying beside a silent server was not chosen: a dead server is the main reason to copy a whole checkpoint from another.

**Cost.** One listing, only then. If that takes too long or exceeds 4 MiB, nothing is copied. Shards whose names have no numbers, or that each server copies to a path of its own, are not recognised.

**Tests.** `test_beside_a_silent_server_no_shard_is_copied_but_a_whole_checkpoint_is`, and `test_shards_are_known_by_the_siblings_of_what_a_copy_would_replace`.
