# The audit log

## The problem

`quota`, `members` and `drain` left nothing that said who had run them. The store's log has each command, but a snapshot removes it within minutes.

## Options

| option | verdict |
| --- | --- |
| A line in each replica's own log | No. A replica that loads a snapshot misses lines, and one that replays repeats them. |
| The latest 10,000 changes, in the state | No. Draining two halls would push out everything else, and each digest would encode 2 MB more. |
| A third kind of record in the history | It would do, but copying, mending, backups and the announcer each know two kinds. |
| Within the hourly reading of usage | Chosen. It is kept for a year, checked, copied and backed up with no new code. |

The change is noted by the wrapper that makes retries take effect once, in the same entry. So it is there exactly if it took effect.

A thousand changes bring a reading forward, and that leaves the state at once. Each reading with changes names the previous one, so quiet hours cost a search nothing.

## What it costs

- A given-up record of the history cuts that chain, and the older changes cannot be reached until it is regained. The answer says so.
- While the history takes nothing, the state keeps 100 early readings and 10,000 more changes. Beyond that the oldest of those are dropped, and a line says so.
- Credentials and the store are changed in files, and not through the API, so they are not in it.
