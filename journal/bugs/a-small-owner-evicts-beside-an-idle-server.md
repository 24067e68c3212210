# A small owner evicted a borrower beside idle servers

An independent test of the queue found it. An owner smaller than a server looked only at shared servers, and took the cheapest at any price. It did so as the head, in backfill, and when a stop freed its quota.

It now takes another server if it evicts nobody there. The first try did so always, and lost goodput, since on a busy site each opened server leaves slots that fit no borrower. So the owner still evicts if waiting borrowers could take every vacant server at once, and the eviction loses less than 0.3 of what it would leave over while it runs.

Goodput, as the mean of three seeds of `bench/run teams`. Seeds differ by up to 0.7 on `itp-early`, and by 0.1 on `itp-late`.

| rule | `itp-early` | `itp-late` |
| --- | --- | --- |
| release 0.5 | 94.0 | 98.2 |
| always the other server, before borrowers had lines of their own | 93.6 | 98.1 |
| always the other server | 93.4 | 98.1 |
| never, as in 0.5, with this release's other changes | 93.7 | 98.3 |
| unless a borrower of whole servers waits | 93.7 | 98.2 |
| unless one waits and the loss is small | 93.8 | 98.3 |

The last row's trial asked only whether such a borrower waits. The rule as built also asks whether they could take every vacant server. `journal/one-line-for-a-quota.md` has its figures.

`tests/scheduler/queueing/test_loans_that_cost_nothing.py`: `test_a_small_owner_evicts_nobody_beside_an_idle_server`.
