# A singleton ran beside an element that had its name

An independent reading of the core found it. Namesakes were sought only among whole jobs and arrays. Elements with a name of their own now count,
and renaming one is refused where that would change what a singleton waits for.

`tests/scheduler/core/test_singletons.py`: `test_an_element_that_has_a_name_of_its_own_is_a_namesake`.
