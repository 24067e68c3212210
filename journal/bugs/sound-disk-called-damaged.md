# A sound disk was called damaged, and an acknowledged write was lost

A review made the seed fail once, as a slow disk or a killed process would, while another member's disk was rolled
back. The only disk with the last write then counted as empty, and the store went on without that write. A power cut
just as etcd began a new file of its log did the same, and members with the same entries begin theirs together.

Checking disks was new, and took any failure that it did not know for damage: a request that timed out, a lack of
memory or descriptors, or the broken connection of an etcd that was killed. And a file that ends with its last frame
was always taken for one that was cut short.

Those failures now make the member stay away and try again, and the others wait for it as for one that is off. So
damage that only makes etcd hang or run out of memory needs a `vouch` for the others. A full file may be the last
if the spare that would have become the next is still there, and a seed's log may end with its snapshot.

`tests/store/test_sound_disks.py`: `test_a_passing_trouble_does_not_condemn_the_only_true_copy` and the three after it.
