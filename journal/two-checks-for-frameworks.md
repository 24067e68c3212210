# Two checks for Lightning and the Trainer, in place of discovery

## The problem

The callbacks discovered what a training had changed, and saved it. Each rule for what to save met a script that it
harmed, and each exception lost some state. 12 of the 29 known wrong results came from this. Of the 203 scripts that
the tests stopped, 114 were exact, 60 failed in the next attempt, and 29 were silently wrong.

## The design

A stop is declined unless nothing outside the checkpoint has changed. The next attempt compares some rows of the
data, and one replayed step. No hook is repeated, and nothing is loaded twice.

| the 203 scripts | exact | declined | fails, by name | silently wrong |
| --- | --- | --- | --- | --- |
| discovery | 114 | 0 | 60 | 29 |
| a prototype of the checks | 31 | 169 | 3 | 0 |
| the checks | 37 | 163 | 3 | 0 |

The three crash in `on_train_end` with a counter that is not named. They are exact with `keep`.
Of 32 earlier scripts that were written to slip through, one did: a scratch file that only the end reads.

## What each choice gained

| choice | the other way | what it gained by itself |
| --- | --- | --- |
| Compare by value, in a paired walk | by identity | `self.outputs = []` after a validation is no change. |
| Wait up to 10 s for the epoch's end | decline at once | A list of training outputs moves, but only if the epoch ends so soon. The tests' epochs all do, which flatters it. |
| Judge a first hook by its effect | decline any | A reset of metrics, or a message, moves. It costs two checksums of the weights and the optimizer. |
| Excuse only what a save and its load both name | excuse the whole object | A `state_dict` that forgets an attribute is declined. |
| Carry readings of the clock | ask for a name | Timers move. This is the only attribute that is saved unasked. The script must name that clock, and the attribute must never have held another number. |
| Read an unknown package like the script | decline it | A project that was installed by pip can move. Its native objects are still declined. |
| Pickle large containers in chunks | walk them | 1.3 million paths take 0.3 to 0.5 s. The prototype's walk took 12 s. |
| Compare 12 loaded rows | a checksum of the data's objects | It works for Arrow, files and temporary folders, and allows for rounding. |
| Load those rows in a fork | in the process | A declined stop cannot move a dataset's own generator. A fork costs 0.1 to 1.5 s, by the size of the process. |

## A replay must pass a sound job

The prototype compared norms exactly. That fails on an accelerator, on another processor or with other threads, so
results are compared only on processors of the same kind, to 1 part in 10,000. Three more kinds of sound job had to be spared:

- Data or a step with fresh entropy. Rows are loaded twice, and NumPy's calls for entropy are noticed.
- Gradients of weights that no optimizer has. They pile up, and no checkpoint holds them, so they are left out.
- A logger's thread that draws from Python's generator. If that generator differs, results are not compared.

No accelerator could be had, so none of this has run on one. A test stands in for other hardware: each attempt has
another number of threads, rounds its data otherwise, and gets another result from its step.

## A split with no seed

- **Seeding the generators from the job's number** would mend it, but a job that runs one script five times for an
  ensemble would silently get five equal models. Not built.
- **Declining every script with no seed** would decline the documented recipes.
- **Wrapping the seeding functions** sees most, but Numba and pickle know those functions by identity. Not built.
- **Chosen:** `random_split` is watched, and NumPy's generator shows whether it was drawn from unseeded. Both
  decline before any server is given away. Any other split, or a seed for NumPy after its split, fails the next attempt.

## Wrong guesses

- Of 36 new everyday scripts that should have moved, 5 were declined at first. Four were libraries' own notes:
  `problem_type`, hooks for hidden states, defaults for generation, and a lazy property. The fifth needed a second
  name. On two ranks every script was declined at first, for what DDP notes in itself. Expect more of these.
- We expected the gate to shrink by 800 lines. It shrank by about 60: the checks are as long as discovery was.
- A first hook was checked by calling each callback's `state_dict`. One that is valid only after `on_fit_start` crashed.
- Comparing weights in every case found an older fault. After a crash, a save of the Trainer's at an epoch's last step
  made the next epoch repeat that epoch's random draws.
- A replaced `Parameter` is equal by value, so only the replay caught it. Parameters are now compared by identity too.

torchvision, wandb (offline), scikit-learn, torchdata and `torch.compile` were each tried once, and were exact. The
tests leave them out. torchvision ran without its native operators, which do not load beside the small build of PyTorch.
