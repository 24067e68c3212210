# One procedure for every end

**The problem.** The shim tried to make any script stoppable. It traced shells, read their scripts and Python's sources, and
looked into an interpreter's memory. Each fix opened another way to publish half a model, and nine of the known wrong results came
from there. A refusal could only fail the job, so every strict rule had been loosened again.

**The choice.** Only a trainer learns of a stop. The rest is frozen, runs its bash traps, and is killed. What cannot be shown to be
safe is declined, which costs only a move. `agent/shim/ending.py` has the steps, and `survey.py` the rules.

| design | half a model is published, of 58 cases | measured |
| --- | --- | --- |
| Signal every process | 23 | in a prototype |
| Trace and read, as before | 15 | in a lab, beside that prototype |
| Freeze; the trainer has only a handler | 3, and 41 save | by `bench/run stops --only cases` |
| Freeze; the trainer uses the library | 2, and 48 save | likewise |

The five are: a program that watches the checkpoint, a trainer that publishes by itself, two shutdowns without our unit, and
`train | (cat; publish)` on a silent server after the death of its peer. Of 400 random scripts none published: 314 saved, 70 were
declined, and 16 were cancelled before they trained.

## What went wrong on the way

- **`train > >(cat; publish)` makes the subshell the trainer's own child,** as does `watcher & exec train`. What is below a trainer
  keeps running, so it would have gone on. A shell that a program has only inherited now counts as its sibling.
- **A bash in `read` slept through SIGRTMAX,** when the SIGCHLD of its dead trainer came with it. The signal is repeated while the
  shell sleeps with the limit on files that the prelude lifts.
- **`train | python reader.py` took the reader for a second trainer** if it had a handler. It is frozen, and the stop is declined.
- **A rank that parks on its peers' word may never answer its own shim,** if it is stuck in a collective with a server that has
  gone. It used up a grace of 10 minutes. At a forced end its earlier word now counts after 5 s.
- **At a time limit, a trainer finished between the survey and the freeze,** and its script was killed as if it had none. The hold is
  now undone if the trainer has gone. One that drops its handler while it is held gets no signal.
- **Leaving out every trap outside bash broke `srun sh task.sh`** in jobs that are not stoppable. There a shell with such a trap
  gets the plain warning, unless its own tree has something that could save and exit with 0.
- **A program that starts steps by itself is a driver,** and is frozen. Its steps then blocked on their output, which is now dropped
  after 5 s. Letting `--trainer` name it failed, since the other servers then found no trainer of that name. Without the library it is declined.

## Smaller decisions

- `train | (cat; publish)` saves. The shell has left the reading to a known filter, so nothing is lost.
- Frozen processes always get SIGKILL. The job's own signal would give the usual exit code, but the first process of a PID namespace
  disregards it, and would go on when thawed. The shim reports the usual code instead.
- In a job that is not stoppable the trainer keeps its whole grace, and traps get a second beyond that if need be. Keeping a quarter
  of the grace for them would have cut off saves that worked before.
- Orders about a proposed stop go over the shim's socket as whole state. A signal cannot carry a number or a name. A shim that
  refuses the request declines the stop, so one of the last release needs no code of its own.
- One call of ptrace is left. It detaches a child that has made the shim its tracer.

## The trap of an `sh` script

If nothing else in a job that is not stoppable could save, a shell other than bash gets the signal itself, and goes on if its trap returns. We looked for a cure.

| option | why not |
| --- | --- |
| a prelude, as for bash | dash reads no file at its start, unless it is interactive |
| kill it once the trap is over | Under `strace`, `trap 'A; B; exit 0' TERM` and `trap A TERM; ...; B; exit 0` made the same system calls, byte for byte, from the signal on. B is the save in one and the publishing in the other |
| read the script, or the shell's memory | that is what this design replaced |
| never run the trap | every `trap 'cp results ~; exit' TERM` would lose its results |

So it is listed among what cannot be prevented.
