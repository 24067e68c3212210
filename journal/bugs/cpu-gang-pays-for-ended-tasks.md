# A CPU job was charged for servers that it had left

An independent reading of the core found it. Other jobs got the cores of a task that had ended, while its own job paid for them until its last task
ended, in fair share too. Each task's charge now ends with it.

`tests/scheduler/core/test_true_answers.py`: `test_a_cpu_gang_pays_for_a_server_only_until_its_task_there_has_ended`.
