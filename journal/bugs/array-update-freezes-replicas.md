# Renaming an array froze every replica

An update of an array of 10,000 elements, whose `--output` had 512 fields, took 6 s in one entry on every
replica. It could be sent again at once.

The update made a new spec for each element, and making a spec checked its file patterns again, field by
field. The user was charged for half a millisecond an element, whatever it had cost.

A spec's texts are checked once, when it is submitted, so an element now costs less than it is charged. An
array's limit is also read without its ranges, which were parsed again whenever they had left a cache.

`tests/scheduler/core/test_bounded_work.py::test_an_update_of_an_array_checks_no_text_again`.
