# Every rank resumed with the first rank's saved state

**How it showed.** An independent test of the frameworks saved each rank's sums in `on_save_checkpoint`.

**The cause.** Both frameworks write only the first rank's, and the check excused it on all.

**The fix.** A rank whose value differs saves its own. Keeping each rank's part of the checkpoint instead would break scripts that gather to the first. The first fix pickled whole attributes, and an independent test found that it copied a mapped corpus and cut a dataset off from shared settings. So only the values that the hooks name are saved. A value that cannot be pickled is still left to the script. [Objects in containers](ranks-get-the-first-ranks-objects.md) came later.

**The test.** `tests/gate/test_exact_resumes.py`, `test_each_rank_gets_back_its_own_of_what_the_script_saves`.
