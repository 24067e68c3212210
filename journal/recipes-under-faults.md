# The manual's recipes under faults

The tests only stopped the recipes. `bench/run recipes` gives each job a stop, a crash, a time limit, a pause and a power cut, on two
servers, with advised saves every few steps. Each step logs its weights and samples, which must be those of the unbroken run, and no attempt
may go back behind a `saved` stop. A seed fixes the order and the steps, but not the races. CI gives each recipe each fault, in `tests/end_to_end/test_recipes_under_faults.py`.
A fault that comes too late gets another job. So does an advised save, which counts only if a crashed job with no stop has resumed from it.

| options | jobs | not exact |
| --- | --- | --- |
| `--seeds 2`, three recipes | 6 | 0 |
| `--seeds 8 --first-seed 2`: 197 faults, and 3 that came too late | 40 | 1 |
| `--seeds 3 --first-seed 100 --faults time_limit --last-steps 3` | 15 | 1 |
| after the fix, `--seeds 12 --first-seed 100 --recipes Megatron --faults time_limit --last-steps 8` | 12 | 0 |
| `--seeds 4 --first-seed 200 --faults power_cut power_cut crash stop --last-steps 40` | 20 | 0 |

Both were [one bug](bugs/time-limit-fails-a-finished-megatron-job.md), which failed the job. None ended with other weights.
Both servers share one ext4 disk, so a network file system's caches were not tried.

`bench/run framework_scripts` counts the same at 123313d3 and after these fixes: 28 exact, 30 declined, 2 refused by name and none wrong.
