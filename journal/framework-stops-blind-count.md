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
