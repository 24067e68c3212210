# A resume brought back the last attempt's scratch path

**How it shows.** Under Lightning, each rank makes a folder at each start, and its hooks pack and unpack a file there. After a good stop the
attribute has the old path, which is gone, and the job fails. An independent test of the frameworks found it.

**The cause.** `_Place.restore` overwrites any attribute that both hooks name, even if they only read it.

**The fix.** Each attempt takes the checksums of those attributes just before Lightning loads. One that neither training nor the load has changed
is left alone. Either half alone would be wrong: a load may leave a count at 0 because the first rank's was 0, and it may convert a seed that
training never changes. A value that equals the first rank's saved one is still restored, since the load may have set it. So is a path in a
dictionary that also holds what training changes.

**The cost.** A job of several processes reads those attributes once more at its start.

**The test.** `test_a_scratch_path_that_the_hooks_only_read_stays_this_attempt_s` in `tests/gate/test_by_rank.py`.
