# An array took lent servers back a hundred elements at a time

Found by an independent test of the system's limits. On a site that was all lent, the last of an array's 600 elements started after six graces. P19 allows one, and 10 s.

An array keeps 100 elements in the queue. An element that claims lent slots stays `queued` until its borrowers have gone, and so counted as one of those.

Only elements that wait for a place count now, and a claim puts its array on the agenda, as a start does. A claim still counts against the array's `%` limit and its user's allowance.
Each batch still needs a round of the planner, which takes a third of a second on a full site. So each claim lets one more element wait, up to 800 in all, and batches double.
The cost is that so many may still wait once the room has run out.

`tests/scheduler/core/test_arrays_on_a_lent_site.py`.
