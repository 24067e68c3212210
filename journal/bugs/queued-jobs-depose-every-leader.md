# One user's queued jobs deposed every leader

With 8,200 small jobs waiting, each with its own long `mesh` and `dependency`, a change of leader led to an
election every two seconds, and nothing was placed.

Each unpacking of a queued job's spec parsed those texts again, which took up to a millisecond. A new leader
unpacked 2,000 jobs for its planner without a pause, and so fell silent for longer than the others wait.

The texts are checked once, in `Submission` and `to_spec`, and no longer whenever a `JobSpec` is decoded or
changed. The mesh, which the planner needs, is read faster, and a briefing lets other work in after every 250
facts. A Python caller now gets its `ValueError` for a bad text from `submit`, and not from `JobSpec(...)`.

`tests/scheduler/core/test_bounded_work.py::test_reading_queued_jobs_checks_no_text_again`, and
`tests/scheduler/planning/test_briefing.py::test_other_work_has_its_turn_after_every_few_jobs`.
