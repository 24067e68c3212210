# An array took lent servers back a hundred elements at a time

Found by an independent test of the system's limits. On a site that was all lent, the last of an array's 600 elements started after six graces. P19 allows one, and 10 s.

An array keeps 100 elements in the queue. An element that claims lent slots stays `queued` until its borrowers have gone, and so counted as one of those.

Only elements that wait for a place count now, and a claim puts its array on the agenda, as a start does. A claim still counts against the array's `%` limit and its user's allowance.
If claims are given up, more than 100 elements wait for a while, as they do after restarts.

`tests/scheduler/core/test_arrays_on_a_lent_site.py`.
