# A Lightning model with a `MetricCollection` could not resume

**How it showed.** A review stopped a run whose model had a `MetricCollection`. The next attempt failed with a `TypeError`.

**The cause.** An earlier fix restores the epoch's metrics, and took any module with a `metric_state` for a metric. A
collection has one too, by its members' names, so each member was to be replaced by a dictionary.

**The fix.** Only the members are saved and restored. It costs nothing.

**The test.** `tests/gate/test_lightning_attributes.py::test_a_stop_keeps_a_collection_of_metrics`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_a_stop_keeps_a_collection_of_metrics`.
