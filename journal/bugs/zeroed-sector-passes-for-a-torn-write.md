# A zeroed sector passed for a torn write (mended, but for what looks just like a power cut)

Two disks of three held an acknowledged write. On one, a sector of it turned to zeros, and the other was off. With
`trust_disks` or after `vouch`, the store went on from the first and the third, without that write.

Any sector of zeros in a log's last two writes was taken for the work of a crash, and the disk counted as whole.

Such a disk is now *doubtful*. It may be the seed, but counts towards the majority only if every disk is there, or
another is of a later generation. Otherwise the store waits, names the disk, and refuses `vouch`; the missing replica
or `recover` ends that. A stop has a new field. The cost is that wait, on a disk that a power cut has left with only
part of a page, or with a later sector and not an earlier one.

One kind of tail is not doubted: whole up to the end of a page, and nothing after it. We cut the power of three members
129 times under load, on ext4 that loses what was not synced. 13 of the 387 logs were torn, in 11 of the cuts, and all
13 were of that kind. Doubting them would stop about one trusted blackout in 15 that has a replica missing, where the
store promises to go on.

**That leaves a case open, which no fix can reach.** A disk that zeroes synced writes from the start of a page, or of a
frame, to the very end of the log is [given away by its database](log-ends-before-its-database.md), unless the
power failed before that had them, about 100 ms later. Then the whole disk is byte for byte what it was a moment before
the sync. If the missing disk has that write, the store must wait. If the power failed at that moment, it must go on.
The disks that are there can be the same in both, so they prove nothing. Nor can we keep a second record in time,
since a follower's etcd acknowledges on the sync of its log alone. Waiting always is what a site has without `trust_disks`:
such a disk has lost a synced write, and the word for it was false. The returning replica then
[tells of it](false-word-goes-unnoticed.md), if it knew the write to be committed.

`tests/store/test_doubtful_disks.py`: `test_a_sector_of_zeros_in_the_last_acknowledged_write_loses_nothing` and the
others there. `test_the_loss_of_the_last_pages_of_an_acknowledged_write_is_noticed` is expected to fail.

A review found it.
