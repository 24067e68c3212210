# A disk that was swapped during a check kept its member out for ever

**How it showed.** In a whole fault run, seed 831185, a random schedule killed a member of the store, and a second later put an old disk under its replica. After 60 s
the member still had no vote. The other two served throughout.

**The cause.** The swap came 85 ms after the supervisor began to check the copy that it had been sent. That check starts a lone etcd on the copy, and waits for its
socket for as long as the process lives. The process lived on the disk that had gone, and the socket was looked for on the new one. The run's log ends at
that check, and a test of this order of events hung in the same way.

**The fix.** The wait ends with an error once its folder is missing or is another. That is an error of the disk, so it never counts against the data.

**An independent check** swapped real members' disks at four moments, in five ways. The old code was stuck after 40 s, and the new rejoined all 20 times with every write.
Deleting the socket alone still hangs the wait, and is a known issue. 500 removals of the whole folder at random moments never did.

**The test.** `test_the_reading_fails_instead_of_waiting_for_ever` in `tests/store/test_swapped_scratch.py`. The socket alone [was mended later](a-deleted-socket-hangs-a-member.md).
