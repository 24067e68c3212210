# A resume brings back the last attempt's scratch path (open)

**How it shows.** Under Lightning, each rank makes a folder at each start, and its hooks pack and unpack a file there. After a good stop the
attribute has the old path, which is gone, and the job fails. An independent test of the frameworks found it.

**The cause.** `_Place.restore` overwrites any attribute that both hooks name, even if they only read it.

**No fix was tried.** Keep such a path in a global.

**The test.** `test_a_scratch_path_that_the_hooks_only_read_stays_this_attempt_s` in `tests/gate/test_by_rank.py`.
