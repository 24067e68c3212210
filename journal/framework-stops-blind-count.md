# A blind count of stops under Lightning and the Trainer

The checks were mended against the 203 scripts that measured them, so that count says little about
new scripts. An independent check wrote 60 more without reading the checks or their tests: 30
everyday ones, modelled on public code, and 30 hostile ones. They are model-written, and are in
`bench/framework_scripts`. Each first ran twice with no stop, and repeated its result.

The judge compares the `repr` of a result, which rounds tensors. So these scripts return a hash of
every weight and buffer, with the metrics that they report. The two with an unseeded split return
how many distinct rows they trained on. Each is stopped after step 3, and in a second job after
steps 6 and 14, of about 24. The worse outcome counts.

## The first count, before anything was mended

| | exact | declined | fails with its cause | silently wrong |
| --- | --- | --- | --- | --- |
| everyday | 24 | 6 | 0 | 0 |
| hostile | 1 | 24 | 3 | 2 |

Three quarters of the everyday scripts had to move unchanged, and 80% did. At most 1 could be
silently wrong, and 2 were, so that target was missed:

- A script empties a file at each start, appends to it, and reads it back late in training.
- A buffer differs between two ranks, and the checkpoint holds only the first rank's.

## What was mended

| find | change | what it gained by itself |
| --- | --- | --- |
| A rank's own buffer; norms that train beside LoRA | Each rank saves the tensors that the framework omits. | One wrong script and one that failed are exact. |
| An emptied file | An audit hook notes the files that training writes. Reading one that has shrunk fails. | One wrong script fails with its cause. |
| A data module with no hyperparameters | Lightning's lazy `hparams` is read before the first comparison. | One needless decline is exact. |
| `F.relu = F.silu` | A library's function under another name is compared. | It is declined, and no longer fails later. |
| A step that reads the clock | Its results are not compared if the code names a clock. | An expected failure passes. |
| The Trainer's periodic checkpoints | They are checked and marked like a forced end's. | After a crash, lost state is refused by name. |

After these, 25 everyday scripts are exact and 5 declined. Of the hostile ones 3 are exact, 25 are
declined and 2 fail with their cause. None is wrong, but this count is no longer blind.

Not chosen:

- Declining for an emptied file would decline every log that is opened with "w".
- Never comparing a replay's results would spare all sound jobs, but 2 of these scripts were caught
  only by them. The rule for clocks has that cost for scripts with a timer.
- Putting a periodic save off until the epoch's end was built first. It broke three tests, whose
  hooks write into the checkpoint's folder. So that save is made twice.
- The other five everyday declines stand: an unseeded split, persistent workers, a GAN's last
  images, a thawed backbone and a list of losses. No check here can show that they are harmless.

## Checkpoints of release 0.2

139 of the tests' scripts were stopped by that release, and resumed by this code. 0.2 itself resumes
84 of them exactly. This code first matched 77, and was silently wrong on 2 that 0.2 refuses. Those
two are now refused, and 3 more match, after repeating 0.2's reading ahead and reloading of loaders.
Four still differ. Two have a dataset's own generator, which is no longer reseeded. Two start a
second training, which probably differs since a seed now gives other draws; that was not confirmed.
Another 14 are wrong under both, and 39 fail under both.

The gate was meant not to grow. It grew by about 600 lines, two thirds of them for that format.
