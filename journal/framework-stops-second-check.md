# A second independent check of stops under Lightning and the Trainer

This check read the callbacks after [the blind count](framework-stops-blind-count.md), and wrote
scripts against what it read. So it gives no rate. The cases are in `tests/gate/test_resumed_state.py`.

| find | harm | change |
| --- | --- | --- |
| Lightning's dropped batches moved a kept counter or generator again. | silently wrong; a stream failed its replay | They load with what was kept at the epoch's start. The stop's values follow. |
| A crash after a save at an epoch's last step skipped its hooks, log and evaluation. | silently wrong | The checkpoint notes that the end is due, and the next attempt runs it. |
| The same, where a callback had cut an epoch short. | silently wrong | The same note says which epoch is next. |
| What `on_save` changed was not in a periodic checkpoint. | silently wrong | The callback's own file is written again after such hooks. |
| An emptied file was missed if opened before training, or removed and appended to. | silently wrong | Both fail by name. |
| A file that each epoch removes counted as emptied. | a sound job failed | Removing, truncating or replacing it during training clears the mark. |
| A path that the script had tried in vain, or a conjugate buffer, broke every save. | a sound job failed | Both are handled. |

Not chosen:

- Restoring kept values only after the dropped batches. A stream's order and a worker's copy come
  from the epoch's start. The price of having both is a second copy in memory and in the checkpoint.
- Saving a second time after `on_epoch_end`, as before. It missed evaluations and crashes in the
  hook, and called `on_save` twice. It is gone.
- Counting every missing file as emptied. A cache on one server's disk is missing after each move.

Still open: a script that only prints the time loses the comparison of its replayed step's results.

## The audit hook's cost

Processor time in ms, three alternating runs on a busy machine, before the changes above:

| | without | with |
| --- | --- | --- |
| 20,000 files read | 204, 218, 209 | 222, 186, 185 |
| 10,000 opened to write | 72, 77, 76 | 154, 113, 124 |
| 500,000 calls of `id` | 30, 27, 28 | 140, 81, 98 |
| 300 deep copies of 50 dictionaries | 52, 52, 50 | 109, 67, 82 |
| arithmetic | 75, 71, 71 | 72, 42, 45 |

Reading costs nothing that shows. But `id` raises an audit event, so `deepcopy` takes about 1.6
times as long. The hook stays, since the alternative is to replace `open` in the script's process.

## Release 0.2

Eight everyday scripts were stopped by its callbacks on two ranks, resumed by this code and stopped
again. Five end as with no stop. Three end as when 0.2 itself resumes them: one has lost a rank's own
buffer, and two have the same weights but report another mean loss. Its two recipes are today's, word for word.
