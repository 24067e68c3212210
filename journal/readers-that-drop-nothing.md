# Readers that drop nothing

## The problem

An independent check gave `import-topology` and `import` files as sites really have them. Nine of its cases lost a
rack, a server or twelve days in silence, or used up the memory. Each reader searched its input for what it knew, and
ignored the rest.

## Topology files

Mending the one regular expression for quotes and spaces would have left `Nodes=n5, n6`, a misspelt `Node=`, two
switches on a line and `Include`. So `site/slurm_conf.py` consumes every character of a line as Slurm's syntax, and
`topology.py` accounts for every key and name. What is left over is refused with its line.

## Logs

| doubt | options | chosen |
| --- | --- | --- |
| a row twice | drop equal rows; drop by the job's id and start | By id. The elements of an array are equal rows, and one public log has no ids. The longer run is kept, since an export may have seen the job running. |
| numbers that are not seconds | convert by their size; refuse | The header's unit is honoured. Without one, a column that lies within a spreadsheet's dates or YYYYMMDD is refused, as are times after 2100. Converting milliseconds by size would have left the durations beside them in doubt. |
| an absurd size | cut outliers by a quantile; name the sentinels | Slurm's "no value" numbers are unreadable, and no cluster is sized for a job that none could hold. A quantile would drop the one real huge job. |
| one job from 1970 | | The default period begins at an arrival, so it no longer has 13 empty days. |

A rule that arrivals must span more than a usual run was thought of and dropped: a spreadsheet whose durations are in
days too would pass it.

Racks that were numbered from 1 left rack 0 with links of no capacity, which the simulator took for links that are
down. An empty rack now has the links of the largest one, and `import` refuses a cluster that `simulate` would.
