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
- **Typer stays**, though it is half of what is left. It gives help, completion and checked options for
  some forty commands from their signatures.

Two choices are for safety and not for speed.

- `--time-limit 90` is refused. Slurm would read minutes and most other tools seconds, and the wrong
  guess ends a job 60 times too soon.
- Options after the first word of a job's command belong to that command. Otherwise
  `hocket submit python train.py --name x` would silently take `--name` for itself. The price is that a
  job file needs `--file`.
