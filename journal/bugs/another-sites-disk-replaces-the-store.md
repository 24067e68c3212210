# Another site's disk could replace the store

A machine whose disk still held a member of another site was put in as a replica. At a cold start that disk was the
furthest on, and was copied over all the others.

Nothing on a disk said which site it belonged to.

A member's life holds a digest of its site's authority for the store. A disk with another counts as empty, unless
all the disks have another, as when a site has been made anew around its data. A disk of format 1 has no digest, and
is believed. It is one more field in a life and in a stop.

`tests/store/test_members.py`: `test_another_sites_disk_does_not_replace_the_store`.
