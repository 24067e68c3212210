# One recipe at many sizes hung every planner

A user ran one small job, and then queued the same command at 1,400 sizes. A round took over a minute, so each
new planner was killed, and best-fit stood in.

A claim needs only a job's run time, but got it from the job's features. Once a recipe has a measured speed,
those are inferred from about 30 traffic matrices of the job's size. That was done for every job in the
window.

Claims, patience and loans use the run time alone. Features are worked out only for the jobs that are weighed
or priced, which counts against the round's effort. It costs nothing.

`tests/planner/test_effort.py::test_one_recipe_at_many_sizes_is_not_inferred_for_each`.
