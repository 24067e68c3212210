# A stall was blamed on the network

Found by an independent test of the system's limits. After a stall, replicas logged "repair the network between them".

A supervisor that missed one answer heard of that member through the third, which looks like a broken link. It now says so only once that has lasted 10 s. What it does meanwhile is unchanged.
Twelve pauses of a leader brought 25 such lines before, and none after.

`tests/store/test_blaming_the_network.py`.
