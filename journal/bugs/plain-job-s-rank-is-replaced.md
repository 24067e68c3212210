# `--env RANK=64` was ignored

**How it showed.** A job that took LoRA's rank from it trained with 0. It was a lead from an independent test of the clients.

**The cause.** The agent's variables replace the submitter's, as torchrun's do.

**The fix.** The client refuses a rank but 0 that was set on purpose. `MASTER_PORT`, `WORLD_SIZE` and the like get only a note, since jobs that name them ran rightly under 0.3.

**The test.** `test_a_rank_that_hocket_would_replace_is_refused` in `tests/cli/test_nothing_ignored.py`.
