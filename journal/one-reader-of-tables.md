# One reader of tables, and jobs at their real size

## The problem

An import made Hocket look better than it would be. A job with 2 GPUs on each of 4 nodes became one server, where `sbatch` gives it four. Jobs of two kinds of GPU shared one queue,
and seven slices of a GPU counted as seven. And `sacct` had a reader of its own, with one name for each column and one delimiter, which refused most archived exports.

## What was chosen

- **One list of columns.** Slurm's names are more entries in it. A table is Slurm's if it has `AllocTRES` and no column of GPUs.
- **A row is laid along its header.** `sacct` quotes nothing, so a bar in any free text shifts the cells. Dates, times, numbers and resources have shapes, and only free text may take what is over.
  The first version took the first way that fitted. With `--format ALL` an empty `AdminComment` then took the extra cell, since an empty `AllocTRES` fits too: 9 of 20 test cases lost a job.
  Taking the way that puts the most letters into known shapes reads all 20.
- **A job goes by its type of GPU, and not by its partition.** Partitions such as `debug` and `long` usually share servers, so splitting by them would lose load. A job with no type gets its partition's.
- **A server's width comes from the log** if there is no cluster file. Otherwise sizing by nodes would double every job of a site with 4 GPUs a node.

## What is left

Every policy is simulated with Hocket's sizes, though a real Slurm can share nodes between such jobs. The import prints the extra accelerator time, which a reader must take from the gain.

200,000 rows of `sacct` take 11.2 s of a processor, against 8.7 s before, on a busy machine. That was 14.8 s before equal `AllocTRES` cells were read once.
