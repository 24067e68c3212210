# Stops under a contract, and traps that find their trainer alive

## The problem

About 20 known issues concerned bash traps, and four rounds of patches had made the list longer. Release 0.4 ran a script's traps after the trainer
had gone. To hide that, its prelude wrapped 18 commands by name (`kill`, `pkill`, `wait`, `cp`, `rm` and so on), forgave some errors, put others off until
an `rm`, and guessed from a failed `cp` whether a copy was whole. Each rule had a script that it broke. A stop that Hocket itself chose ran all this too.

`bench/run stops --only shapes` has the measure: 128 scripts, each with a handler and with the library, so 256 runs. A save takes 0.5 s and the grace is 6 s.
The 50 further scripts of the group `fresh` were written after the rules, by the model that wrote the rules, so they are no blind test.

## Three decisions

**A cut-off server no longer pauses its script.** The pause covered few cuts, and stranded scripts whose trainer fails by design.

**A stop runs no trap.** The trainer must be stated, and a script with a trap must give `--after-save`, whose exit code can be judged.

**A forced end holds the trainer at its exit,** by `PTRACE_O_TRACEEXIT`, and the prelude knows no command's name.

## Cancellations

| design | right, of 256 | published | of the 100 fresh runs |
| --- | --- | --- | --- |
| 0.4 | 220 | 0 | 73 right, 2 published |
| plain signals, with exits held (a prototype) | 158 | 45 | not run |
| held exits and a small prelude, with nothing frozen (a prototype) | 222 | 2 | not run |
| **held exits, with the rest frozen as before** | 228 | 0 | 96 right at first, and then 100 |

The same in the other settings, without the scripts that have no trainer where the setting needs one, or torchrun where it lacks that. None published. Each was run once.

| setting | runs | right in 0.4 | right now |
| --- | --- | --- | --- |
| a job that is not stoppable | 256 | 220 | 228 |
| a time limit | 240 | 204 | 212 |
| `srun` | 240 | 202 | 210 |
| two servers | 240 | 203 | 211 |
| `srun` on two servers | 240 | 202 | 210 |
| Apptainer, under another account | 254 | 218 | 226 |
| an agent that is not root | 254 | 218 | 226 |

The 16 runs that 0.4 got right and that now lose their copy all show it, since the status lists each program that a trap ran, with its code.
They are 8 scripts: `pkill` of a trainer in the foreground under `set -e` (3), `kill $! || cp` (2), `kill 0` after `cp &`, `wait -n` with nothing left,
and an error under `set -e` that 0.4 dropped. The 12 that neither gets right have no trap that may safely run, or copy only at a `$?` of 0 or in their next command.

## What each rule gained

| rule | what it mended |
| --- | --- |
| During a `$(...)` the shell also gets a fatal signal, so bash abandons the command and begins its trap on `EXIT`. | The prototype's 2 publications, where the trap found `out=$(train)` set. |
| The trap on `ERR` is emptied, by one byte of bash's memory, until the prelude has begun. | Ours had run inside it, where bash runs no trap on `ERR`. One run deleted its save. |
| The tracer follows what a trap starts. | The status can list the programs, `&` is awaited, and an inner `kill 0` reaches no other trap and no `tee`. |
| An unknown reader runs while its writer is held. A shell is then frozen, and a program gets the end of its input with a limit of 0 files. | `awk` and `while read` get the last lines, and `xargs publish` can start nothing. |
| A rank is held until its code is known. | A rank's 143 no longer needs Linux 6.15. No older kernel was tried. |

## What the further declines cost

Of the 256 runs, 0.4 declined 39 stops, saved 197, and lost a save or a copy in 20. Without options 251 are now declined and 5 saved, since nearly all these scripts have a trap.
With `--trainer` and `--after-save`, 236 are saved and 20 declined: 14 have no trainer, 4 are inside a trap, and 2 have an unknown reader. None is wrong.

A decline costs only a move. Stops as a whole raised goodput from 92.9% to 94.3% on the simulated sites, so 1.4 points is the cost if every job declined.
None of 483 public batch scripts of six training projects has a trap. The likelier decline is a handler under a script, which `hocket update --trainer` cures while the job runs.
No simulation was run with a share of jobs declining.

## No save while starting

The prototype had no save in 56 of 400 random scripts, against 16 for 0.4. Most of that was the measure: the prototype's were all cancelled,
while half of 0.4's were stops, which a job that is starting declines. These are the 134 scripts of those 400 that are ended while they start, on a busy machine:

| | no save, and the trainer never began | no save, though it had set its handler |
| --- | --- | --- |
| 0.4, half of them stops | 18 | 0 |
| 0.4, all cancelled (two runs) | 43, 40 | 0, 0 |
| the prototype, all cancelled (two runs) | 33, 28 | 8, 5 |
| this design, all cancelled | 43 | 0 |

The last column is real. With nothing frozen, a trainer can come up after the last look for handlers, and is then killed unwarned. That is one reason why the freezer stays.
The other is that a watcher of the checkpoint would publish.

None of 2,000 fresh random scripts published (`bench/run stops --only scripts --scripts 2000 --first-seed 7000000`): 1,540 saved, 399 declined a stop, and 61 had not begun to train.
Another 2,000 were all cancelled, a third of them in jobs that were not stoppable, and **4 published**. Each was still starting, and had a trap in a subshell.
As in 0.4, a shell with nothing that could save was left to its own trap, and then went on. A subshell of bash no longer is, at the price of that trap. Of 2,000 more, none published, and all 1,902 that had begun to train saved.

## Wrong guesses, and misses

- **The code did not shrink.** The prototype saved 1,053 lines, mostly by dropping the freezer. Keeping that, and meeting the conditions on readers, `&` and the status, left the forced end about as long as it was. Its bash shrank from about 230 lines to 45.
- A reminder to a shell that slept was first sent in the same look in which a child was ended. It cut the trap's `wait` short, and 4 runs published.
- A scan of `/proc` alone missed a trap's `&` job while its shell was exiting, in 5 of about 1,500 runs. The tracer's own list has no such gap.
- That list first kept a child that had come and gone before its parent told of the fork. The shim then waited out its time, in 8 of 60 runs on a busy machine.
- Of the fresh runs, 2 lost their copy because the reader of a script's output was killed before a trap's `&` job had printed, which is mended.
  The other 2 ran out of time in a begun trap that starts 300 programs, and passed later on a less busy machine. Such a trap stops at each of its shell's system calls, which cost over 10 ms a program there.
- Sending the fatal signal to every shell would spare the guess about `$(...)`, but bash then keeps neither the exit code nor the trap on `EXIT` after an `exit`.
- A trap in a subshell or in `sh` could be begun by a plain signal, but it would see a `$?` of 0, or its script would go on. It is still left out, and the status says so.
