# A command line that starts quickly

People run `hocket jobs` and `hocket submit` all day, often in loops. A call to a healthy cluster is
short, so nearly all that they wait for is Python importing things.

Processor time to start, in ms. Each is the median of 11 alternating runs on a busy machine, with the
worst in brackets.

| what is imported | ms |
| --- | --- |
| nothing | 11 (14) |
| `http.client` and `ssl` | 42 (47) |
| aiohttp | 202 (230) |
| Rich's tables | 59 (65) |
| Typer | 69 (77) |
| every command | 153 (166) |
| only `hocket jobs`, with its client (chosen) | 117 (125) |

- **The client uses `http.client`.** The replicas use aiohttp, so it was the obvious choice, but it alone
  costs more than the whole command now does. The standard client also connects and sends as two
  separate steps, which is just the line between "nothing was sent" and "unknown".
- **Only the command that is asked for is imported.** That saves 36 ms. It matters more as a guard: a
  slow import in one command cannot slow the others. A test checks that `--help` imports neither NumPy,
  aiohttp nor cryptography.
- **Tables are plain columns, and not Rich's.** They cost nothing to import, no cell is ever cut to fit
  the terminal, and `grep` and `awk` can read them.
- **Typer stayed at first**, though it was half of what was left. It has since gone: see below.

## Three releases later

The commands had grown to three times that, and the target was 100 ms. These are the least processor times of 7 or 9 runs against a lab, in ms,
on a machine so busy that a bare Python took 16 to 19. [The scale page](../docs/scale.md) has the figure of an idle one.

| | before | after |
| --- | --- | --- |
| `hocket status` | 410 | 160 |
| `hocket submit` | 472 | 172 |
| `sbatch` | 270 | 177 |
| `squeue` | 240 | 149 |
| `sinfo` | 268 | 153 |
| the libraries alone: `ssl`, msgspec, `http.client`, and Typer or Click | 148 | 109 |

The changes were timed together. What each removes is from one trace of the imports of `hocket status`, which took 306 ms.

| change | removes |
| --- | --- |
| Click for Typer | 143 ms, of which Click takes back about 15. Typer 0.36 imports Pydantic as soon as it parses a value, so `import typer` alone had hidden two thirds of its cost |
| regular expressions are compiled when first used, and only a submission reads scripts | about 20 of the 64 ms of our own modules |
| the entry point imports only the names of Slurm's commands | 7 ms, for `subprocess` |
| no collection of garbage at the start or the exit | the trace had it off already, so it was not measured alone |

`cli/signatures.py` builds the same 480 options from the same signatures: their names, defaults and counts were compared before and after.
Help has lost its boxes, and completion needs a line in `.bashrc`. Pinning an older Typer would have kept both, but ties users to a version that nobody mends.

An editable install under `PYTHONDONTWRITEBYTECODE`, as many containers set it, compiled every module at every start. `make setup` now compiles them once.

**What stands in the way:** two thirds of what is left are the libraries. msgspec imports `typing`, `inspect`, `uuid` and `decimal` (30 to 37 ms), and `http.client` imports `email` (about 20).
Our own part is flat: 119 expressions of which none takes over 0.8 ms, and the API's records. Slurm's 5 ms would need a native client, or a resident process for each user.

## Safety

Two choices are for safety and not for speed.

- `--time-limit 90` is refused. Slurm would read minutes and most other tools seconds, and the wrong
  guess ends a job 60 times too soon.
- Options after the first word of a job's command belong to that command. Otherwise
  `hocket submit python train.py --name x` would silently take `--name` for itself. The price is that a
  job file needs `--file`.
