# A class with a `__new__` of its own crashed a resumed training

**How it showed.** An epoch's list held objects of a class whose `__new__` takes an argument, and the next attempt ended with a
`TypeError`. An independent tester of the callbacks' fixes found it, before any release.

**The cause.** Such objects were made again by that `__new__`, with no arguments.

**The fix.** They are made by that of their nearest built-in base.

**The test.** `test_an_object_is_made_again_without_its_own_new` in `tests/gate/test_filled.py`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_filled.py`.
