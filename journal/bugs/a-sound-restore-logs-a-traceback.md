# A sound restore logged a traceback

The outside check found it. A restore hangs up on the slower replicas, whose handler let that error escape. It now counts as a request that
was cut short.

`tests/scheduler/history/test_coming_back.py`: `test_a_restore_may_hang_up_on_a_slow_replica`.
