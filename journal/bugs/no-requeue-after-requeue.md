# `--no-requeue` did not undo an earlier `--requeue`

An independent test of the clients found it. A job shown with Requeue=0 ran again after a power cut. Only the other order was handled, and only between lines.
Now any option removes its opposite as it is read, on a line, between lines and among variables.

`tests/slurm/test_answers.py`: `test_the_last_word_on_requeueing_counts`.
