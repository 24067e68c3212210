# A false `vouch` went unnoticed, though a disk could prove it

After a `vouch` for a disk that had been rolled back, the missing replica returned with the forgotten writes. It
threw them away, and nothing was said.

A member that joins never looked at what its old disk held.

Each generation remembers the position of the disk that it was seeded from. A member that joins with a higher commit
index of that same generation keeps its old folder for good, and says so in `hocket store status` and `hocket
doctor` until the folder is deleted. It does not look back further than one generation. A member's status and life
have a new field.

`tests/store/test_false_word.py`: `test_a_false_word_is_told_of_and_its_proof_is_kept`.
