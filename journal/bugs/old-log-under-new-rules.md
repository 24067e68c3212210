# An upgrade would have rewritten what jobs had done

A review wrote logs with the last code of format 1, and applied them with this release. In 18 runs of the simulation, two
jobs that had succeeded came out otherwise. Of 150 logs of random commands, under small bounds, 145 gave jobs other
numbers, and 37 halted the replica.

The log holds requests, and each replica judges them anew. Format 1 was still read, but the mended rules for sizes, keys,
exits, stops, gangs and power orders were applied to entries on whose old results users and agents had acted.

An entry of format 1 is applied by the rules of format 1. The longer ones are kept in `core/attempts/format_1.py`, and the others
ask `Changes.of_format_1`. All those logs now give the same jobs after every entry. Answers to changes that format 1 kept
are found by a retry, and a new leader works out the servers' sizes and which commands have finished. The cost is about fifteen conditions, for as long as
format 1 is read. What the old rules got wrong before the upgrade stays as it was told.

`tests/scheduler/core/test_earlier_rules.py`, which applies twelve stored logs that the old code wrote.

**Since then.** af862605 moved the old rules, and their tests, which are in `tests/scheduler/upgrade`.
