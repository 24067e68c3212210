# The leads on stops and outcomes

Reviews left these suspicions about what becomes of a job, with no script to show them. Each was gone through again, and
the tests named here were run.

| lead | verdict | evidence |
| --- | --- | --- |
| A trainer that starts just as its script is signalled is never told. | Mended: the shell is paused while its commands are listed. | `test_a_script_is_paused_while_its_commands_are_listed` in `tests/agent/shim/test_saving_races.py` |
| A save over four levels deep is shown as failed. | Mended. | [The look at a checkpoint](bugs/checkpoint-scan.md); `test_a_file_at_any_depth_shows_a_save_but_a_log_does_not` in `tests/agent/shim/test_wrappers.py` |
| A log under the checkpoint path passes for a save. | Mended for output files and the usual names of logs. A log of any other name still passes, since nothing tells it from a shard. | The same test. |
| Under Megatron's way, a stop in the last validation is shown as failed. | Mended in the recipe, which touches its checkpoint at its end. | The case "Megatron's way" in `tests/end_to_end/test_recipes.py` |
| A look at the checkpoint of over 10 s fails a good save. | Mended. It was still so for a trainer started with `&`, and now is not. | `test_the_checkpoint_is_looked_at_through_the_launcher_however_slow_that_is` in `tests/agent/shim/test_wrappers.py`; [the second case](bugs/slow-scan-beside-a-bystander.md) |
| A stop just before the limit leaves a `--requeue-at-limit` job no time to start. | Mended. | [Its page](bugs/stop-leaves-no-time-to-start.md); `test_a_job_that_a_stop_left_no_time_to_start_gets_one_whole_limit` in `tests/scheduler/core/test_verdicts.py` |
| `--signal=@N` is never sent if N is at least the limit. | Mended. | [Its page](bugs/notice-never-sent.md); `test_a_notice_that_is_due_before_the_start_still_comes` in `tests/slurm/test_scripts.py` |
| `hocket exec 1 df -h` prints our help, and exits with 0. | Mended: it is refused, and asks for `--`. | [Its page](bugs/exec-takes-the-command-s-options.md); `test_a_mistake_gets_one_line` in `tests/cli/test_mistakes.py` |
| A container fails if its working folder has `..` in it, or is a read-only volume. | Mended. | [Its page](bugs/container-folder-mounted-twice.md), which names two tests |
| A stop breaks a job with the Hugging Face Trainer's `enable_jit_checkpoint`. | No bug of ours: its processes do not agree on a step. The review's case, with one agent a second late, passed when it was run once more, but short steps can still break it. | [The recipe](../docs/frameworks.md) says not to use it, and `SaveOnSignal` refuses it. |
