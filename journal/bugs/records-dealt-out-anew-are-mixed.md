# Records that a load deals out anew are mixed up (open)

**How it showed.** A Lightning script gathered all ranks' records, and each rank loaded every third. The resumed job had other records, taken together, than one that never stopped.
An independent test of the fixes found it on a real site, where 0.3 was exact.

**The cause.** The loaded records are paired by position with those that the rank had. Only fields that differed between ranks are put back, so a record gets one's field beside another's.
[Pairing by value](a-sound-load-is-spoilt.md) does not help, since the rank now has other records.

**No fix was tried.** Every named field of such a record could be put back, or none.

**The test.** The case "gathered, and dealt out anew" in `tests/gate/test_unseen_state.py`.
