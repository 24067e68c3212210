# Adding to an array's time limit shortened an element's

An independent reading of the core found it. Every waiting element got the array's sum. That is now refused if one has a limit of its own.

`tests/scheduler/core/test_true_answers.py`: `test_an_addition_to_an_array_s_limit_shortens_no_element_s`.
