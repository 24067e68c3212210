# A full garbage collection deposed the leader

Found by an independent test of the system's limits. At 1.3 GB a full collection took 2 s, and two leaders were deposed within 10 s.

Python makes one whenever the old objects have grown by a quarter. Its own collections are now off, in the planner too. Young objects are collected by the clock, and then frozen.
A full collection comes only when the heap is 1.5 times what the jobs and servers explain. A leader waits until 2.5 times, and hands over first. So cycles that die frozen cost memory for longer.

The first version walked every young object, which took 4 to 7% of a saturated thread. A busy replica now walks samples, unless those have garbage.

`tests/scheduler/test_memory.py`.
