# A `wait` of 0.2 fails at a word that 0.3 added

An independent test of the operator's tools found that 0.2's `hocket wait` exits with 1 if its job declines a stop. Release 0.3 added the
word `declined` within version 1 of the API, and a client refuses a whole answer for one unknown word.

This stays open for 0.2. Its client cannot be changed, and sends nothing that tells it from 0.3's. So the word could be hidden only from
both, which would break 0.3's programs.

Today's client reads such an answer again, with any text in place of each list of words, and leaves out fields that it does not know.
It still refuses a new state, since it would have to guess whether that is a finished one.

The mistake cannot recur unseen. `tests/client/test_later_releases.py` compares every closed list of words or fields in an answer with
0.3's, and reads an answer with later words.
