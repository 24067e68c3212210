# What the gate costs a loop

## The problem

The gate may add 100 microseconds to a loop. It must get new plans and report its loops, yet never
wait for an agent, a disk or a lock.

## The channel

A socket needs someone at the other end. A file in the agent's folder can stall behind the disk's
journal, and is cut off if that disk is replaced under a running job. So the channel is a mapped file
in /dev/shm, which the keeper holds open for the next agent. Records carry a checksum in place of a
lock.

## The wrong guess

I expected a few microseconds, and the first benchmark gave 140 at the median, on a busy machine. A
gate runs once a loop, after compute has emptied the processor's caches, so it pays for every piece of
the interpreter that it touches. A tight loop around the gate would have hidden this. The benchmark
sweeps 64 MiB before each pass.

Medians for the end of a burst alone, interleaved in one process on that busy machine:

| at the end of a burst | microseconds |
| --- | --- |
| a named tuple, packed, with a checksum, written | 76 |
| a plain tuple, the same | 58 |
| a plain tuple, written with no checksum | 53 |
| a plain tuple, not written | 32 |

The checksum is cheap, so it stayed. The write moved into the next hold, where a timed job has time
to spare. The price is that a loop is reported one compute later, and a job's last loop never.

## First result

`bench/run agent`, three runs side by side on an idle machine, in microseconds:

| | median | p99 |
| --- | --- | --- |
| timed, beyond the hold | 28 | 53 to 56 |
| running free | 47 to 49 | 104 to 118 |
| waking late from a hold | 124 to 130 | 175 to 213 |

A free job's p99 was just over the limit. Waking late is the kernel's timer. It counts as hold, and
does not add up, because the grid is absolute. Spinning would remove it, but would keep the
interpreter's lock from the job's other threads.

In the same runs the agent, with eight jobs reporting, used 42 MiB and 0.1% of a core.

## A cheaper way through for a free job

A free job has no hold in which to write its loop. Medians of a whole pass, with cold caches, on a
busy machine where an empty `with` block took 23 microseconds:

| | microseconds |
| --- | --- |
| as it was | 90 to 102 |
| fewer calls, and packed straight into the channel | 77 to 90 |
| the same with no checksum | 81 |
| one call to pack, with a hash for a checksum | 73 to 82 |
| fewer calls, and stored word by word | 59 to 62 |
| fewer calls, and not written at all | 47 |

The cost was the `struct` module, cold. So a loop is now stored as plain floats, and its checksum is
their sum. The channel's pages are also mapped at the start, which spares five page faults.

`bench/run agent --starts 10`, old (44cda09) and new (5748e7a) side by side on an idle machine, three
times:

| | old median | old p99 | new median | new p99 |
| --- | --- | --- | --- | --- |
| running free | 48, 45, 50 | 107, 106, 113 | 34, 31, 31 | **87, 63, 71** |
| timed, beyond the hold | 29, 26, 26 | 96, 44, 42 | 29, 26, 27 | 97, 39, 44 |

Both are within the limit there. The same code later missed it elsewhere. On four other virtual machines
the median was 48 to 69 timed, and 57 to 76 free. The p99 was 83 to 130 timed, and 115 to 194 free, in
seven runs. We take that for slower memory, since the benchmark empties the caches before each pass, but
did not confirm it. A gate in C is the next step, if a tenth of a percent of the shortest loop matters.

These are the gate's own figures: the PyTorch hook adds a small
collective ([pytorch-hook.md](pytorch-hook.md)).

## Clocks

The wall clock only says where the grid is. The hold is slept on the monotonic clock, and a gate that
finds itself before its own last turn forgets that turn. So a step costs one period at most.

The agent measures its clock's error but does not correct the gate by it. Agents talk to different
replicas. One replica's bad clock would then shift a third of the servers, where a server's own bad
clock harms only its own job and that job's neighbours.
