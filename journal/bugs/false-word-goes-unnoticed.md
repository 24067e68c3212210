# A false `vouch` went unnoticed, though a disk could prove it

After a `vouch` for a disk that had been rolled back, the missing replica returned with the forgotten writes. It
threw them away, and nothing was said.

A member that joins never looked at what its old disk held.

Each generation remembers the position of the disk that it was seeded from, and of the last 64 such seeds before
it. A member that returns, to a running store or at a cold start, with a higher commit index of one of those
generations keeps its old folder for good, and says so in `hocket store status` and `hocket
doctor` until the folder is deleted. A member's status, stop and life
have a new field.

`tests/store/test_false_word.py`: `test_a_false_word_is_told_of_and_its_proof_is_kept` and
`test_a_false_word_is_told_of_however_late_its_proof_returns`.
