# The schedule `restore-twice` waited for a borrower that was rightly held

**How it showed.** The whole fault run at 8437c9ae, seed 953417, reported that a job ran three times though its user allowed one,
and that four jobs were lost though no restore went back that far. All were faults of the test. Times below are the records' seconds.

**The cause.** The schedule releases eight held jobs and waits for their ends. One was a borrower. A release is good for one run,
so its eviction held it again, as [the manual](../../docs/loans.md) says. The schedule missed its end and began anew, three times in all.

| released | started | evicted | then |
| --- | --- | --- | --- |
| 19834.9 | 19836.2 | 19838.7 | held |
| 19877.7 | 19878.2 | 19878.7 | held |
| 19921.1 | 19921.3 | | succeeded, but the try missed for another borrower |

P2 allowed one released attempt in a job's whole life. Here each of three had its own release, and none overlapped.

A window is recorded only if its block ends without an error, so the three restores had no `forgettable` window.
The four jobs were acknowledged from 19822.3 to 19824.5. The schedule turned to its backup after its flood, at 19821.5, ordered the restore at 19823.4,
and had its new leader by 19829.5. The backup's own time is in no record, and later backups overwrote the file.

**The fix.**

- P2 allows a further released attempt only if each earlier one was an evicted borrower's, was never shown as finished, and a new release
  was sent after it started. For a job that does not borrow, the rule is as it was.
- The first backup and restore have a window of their own, inside the old one. Recording every window on an error was passed over:
  it would have excused losses in the 30 s of the failed wait.
- The schedule takes `held` as the end of a borrower's released run, and demands it again after the second restore.

**The test.** `tests/faults/test_released_borrowers.py`. The run's records pass the new P2, and pass `restores` once the window from 19821.5 to 19829.5 is added.
The changed schedule has not yet run on a real cluster.
