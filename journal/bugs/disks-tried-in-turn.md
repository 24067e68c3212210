# After a blackout, disks were tried in turn

In the fault schedule `damaged-database`, at a load of 130, the store made and verified a seed from one disk in 6 s,
found it damaged, and did the same with the next in 11 s. A new job took 20 s, where 15 are allowed.

Damage to a database shows only once its seed is read back, and the other members sat idle until then.

The member that is next in line now makes its own seed meanwhile, for the generation that would follow. It is made and
checked as before, is used only if the disk and the generation are still the same, and is otherwise thrown away. So
one damaged disk costs about as much as none. It costs that member some work at every cold start, which it skips if
its disk is short of room. On three cores shared with twelve busy loops, with 3,000 entries and the furthest disk
damaged, six cold starts took 11.2 to 12.8 s, against 15.7 to 21.1 s before. A second damaged disk of five may still
be found in turn, and a machine can be too busy for even one seed to be made in time.

`tests/store/test_next_in_line.py`: `test_the_next_seed_is_ready_when_the_first_disk_proves_damaged`, and the two after it.
