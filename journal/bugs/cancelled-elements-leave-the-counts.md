# Most elements of a cancelled array left the counts

The check of a record of clients' requests found it. Of 500, about 100 were counted, since the rest had no records.
They now count with their array, in the state and in the history's marks. Marks that 0.3 made stay as they are until they expire.

`tests/scheduler/core/test_true_answers.py`: `test_all_elements_of_a_cancelled_array_are_counted`.
