# Counting the public scripts that would be accepted

`bench/run slurm_scripts FOLDER...` judges every file with `#SBATCH` lines, and runs none. We left out documents and Python programs.
It assumes a site with each script's partition and reservation. So it shows that nothing is refused, and not that the script trains.

| repositories | accepted |
| --- | --- |
| BigScience | 250 of 252 |
| AWS's awsome-distributed-training | 27 of 79 |
| open-r1, ml-engineering, Accelerate, torchtitan | 23 of 25 |
| Megatron-LM, OpenRLHF | 1 of 6 |
| **together** | **301 of 362, 83%** |
| unseen until then: smollm | 132 of 132 |
| unseen: verl, nanotron, NeMo RL, JAX-Toolbox, and the guides of Mila, CSC, LUMI, Princeton and NERSC | 61 of 65 |

| refused, in the first 362 | scripts | why it stays so |
| --- | --- | --- |
| `--auto-resume` | 34 | It is HyperPod's plugin. They add it only where they find HyperPod, but the count takes every branch. |
| `--mpi=pmix` | 26 | Hocket has no PMIx. Without it each task would be a world of its own. |
| `--begin` | 4 | Not built. |
| a placeholder, such as `-p { partition }` or `MODEL_NAME` | 3 | They are templates. |
| `sbatch --nodelist`, `scontrol update NodeName` | 1 | Not built. |

Some have two of these. Of the unseen ones, three use Shifter's `--image`, and one PMIx.

Our first count was 302 of 360. A search of the text showed commands that it had missed: after `/usr/bin/time`, in backquotes, and in
text that is handed to another shell. It now reads the first two, and looks for PMIx in the third.

## Cancelling many jobs

`scancel --me` sent a request for each job, and waited for each to reach the log. Threads would have lost the order, in which waiting jobs
go first. It now sends 64 in a request, and alone only those that were refused, to learn why. For 1,000 held jobs, alternately, at a
load of about 105: 19.9, 20.4 and 21.7 s before, and 0.7, 0.8 and 0.8 s after. 10,000 took 6.3 s.

## The lab's host names

A server's host name was its address, so `hostname -s` was the same on all, and `getent hosts` found nothing. Each process of a job now gets
an `/etc/hosts` with all the names. One mount namespace for each server would have hidden a job's own `/dev/shm`. Node lists still have
addresses, since the agents run outside those namespaces and could not look the names up.
