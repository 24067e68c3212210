# An array's update changed elements that had been cancelled

An independent reading of the core found it. Elements that are cancelled before they have records are shown from their array's, so they took on
its later name, priority and limit. The array now keeps those as they were. A search of the history still finds them by the array's last name.

`tests/scheduler/core/test_true_answers.py`: `test_an_update_changes_no_element_that_has_ended`.
