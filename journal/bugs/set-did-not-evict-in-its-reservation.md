# A set with GPU and CPU parts did not start in its reservation

**Found by** reading, after sets were made to preempt nobody for a part.

**How it showed.** A borrower held the cores of a reserved server. The reservation's set waited for as long as that ran.

**Cause.** A set's CPU group is placed first, and is tentative, so it evicted nobody. Without a place, the set never came to its GPU group, which would have evicted.

**Fix.** Such a group takes the place that it would have without the fewest borrowers. Once every group has a place, those borrowers are evicted, and the set keeps its places until they have gone. If another group has none, nobody is evicted.

**Cost.** Borrowers under the GPU parts are told only afterwards, so two graces can follow each other. The places are not in the log. A new leader finds them again, since borrowers that are leaving count as gone.

**Tests.** `test_a_set_with_a_cpu_part_evicts_the_borrower_of_its_reservation`, and the next. The two graces have a strict xfail, `test_a_set_with_a_cpu_part_starts_after_one_grace`.
