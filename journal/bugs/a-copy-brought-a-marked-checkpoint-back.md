# A copy brought a marked checkpoint back

**Found by** an independent test's reading of the manual. Its copy deletes nothing, so an old marked checkpoint stayed on the shared disk, and was loaded before a newer sound one.

**Cause.** A sound save told that the marked one was past only by removing files.

**Fix.** It overwrites the file that names the marked one's job, so the copy carries that news.

**Cost.** That small file stays, and so does the stale copy on the shared disk.

**Tests.** `test_one_that_a_copy_brings_back_hides_no_later_sound_one`.
