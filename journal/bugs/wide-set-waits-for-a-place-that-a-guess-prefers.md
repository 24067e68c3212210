# A wide set waited for a place that a guess preferred

Found with the planner alone, on the saved site of `bench/run peak`. A set of 128 rings waited minutes beside enough lent servers, for a better fit.

Parts counted as replicas only if they also declared the same loop. Otherwise their mesh was dropped, and the set was priced as a job that might send all to all.

Parts of one size and mesh now keep that mesh. Only the loop is guessed.

`tests/planner/test_lending_in_bulk.py::test_parts_with_one_mesh_keep_it_though_their_loops_differ`.
