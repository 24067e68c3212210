# `scancel --name` let a heterogeneous job succeed

An independent test of the clients found it. The components were cancelled in a request and an entry each, the script's last, and the script finished in between.

One command now cancels all the named parts of a set. A filter that chooses them all names the set. Any cancellation of two or more jobs goes in one request, so that the scheduler can group them. A filter that chooses only some parts costs one more read for each such set.

`tests/slurm/test_ends_of_components.py`: `test_its_components_are_cancelled_in_one_entry`.
