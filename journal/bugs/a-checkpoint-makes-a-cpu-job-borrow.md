# A training killed a CPU job that had no restarts

An independent test of the core found it. The job was stoppable and would have declined, and lost its work.

A job borrowed if it might run again, which a checkpoint allows too. Now only restarts make it borrow, as the manual always said. So such a job is
refused if it asks for more memory than the margin has. That is recorded at submission, since one of 0.3 may have its place outside the margin.

`tests/scheduler/core/test_cpu_jobs.py`: `test_a_checkpoint_alone_does_not_let_a_training_end_it`.
