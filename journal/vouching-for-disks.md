# Vouching for disks

## The problem

With one replica of three off, a reboot of another stopped the scheduler until all three were back. The
only other way on was `hocket store recover`, which counts as a restore: the queue is held, dated keys
are refused, and promises are waived, although nothing was lost. Sites whose disks never go back in time
paid that for nothing.

## Options

| option | why not |
| --- | --- |
| Start each member from its own disk, as plain etcd does | It is a second way to start, beside joining and founding, and an empty disk would need a third. |
| `recover`, without the restore's stamp | It would accept one disk of three, and needs the missing machine to be off. A setting cannot promise that. |
| **Found a generation on a majority of disks that are not empty** | Chosen. |

Every acknowledged write is on a majority of replicas, so any intact majority has it. A majority that has
stopped also leaves the rest without a quorum, so the missing replicas need not be off. Two majorities
share a member, whose saved pledge orders their generations. The rules needed few new lines, and the cost
is that of any founding: a copy of the store, where plain etcd would only restart.

With the setting, the members wait 4 s for the rest. After a power cut all usually come, and then the old
protection against a rolled-back disk is had for free.

## What the model found

- **A majority that never stops.** At first the setting travelled with each stopped member, as orders do.
  Seed 38 of 40 left one voter and one learner running, with the third replica off: no leader, nobody
  stopped, and so nobody to vouch. Each member now reads its own setting, and stops after 30 s of that.
- **The model had gone blind.** With the 4 s wait, 200 seeds no longer caught a *false* word, because a
  crash always came first. Its timers now also run out at random, which safety must not depend on anyway.
  A false word, and vouching that counts an empty disk, are both caught, and tests keep it so.

After those changes, 10,000 seeds of each case lost no write and healed: three and five replicas, with
nobody's word and rolled-back disks, with the operator's, and with the site's. In the last two, a
minority's disks were wiped at random, and a minority then stayed off for good. `MODEL_SEEDS=10000`
repeats that, in about 25 minutes of one core.

## What a false word costs

The fault schedule `false-word` checks the list in the promises. In its first run a gang ran twice under
one attempt number, and its plan went back from version 2 to 1, as the list says. No slot held two jobs.
The checker of P7 complained too, but wrongly: it held the second run to a plan that had been accepted for
the first. It now tells the two runs apart, which changes nothing wherever P2 holds.

## Left out

A false word could sometimes be proven afterwards, when the missing replica returns with a commit index
beyond the seed. Nothing looks for that. With the setting, three replicas that are stopped, of which two
cannot reach each other, disagree about who is present and wait until that heals. (That was
[mended later](broken-links.md).)
