# Only a disk's contents can condemn it

## The problem

At a cold start the member whose log is furthest on makes a seed, with a lone `etcd` and `etcdctl`. If that failed, the disk counted as damaged, and so as empty,
unless the error had one of ten phrases such as "out of memory". Each round added a phrase. An `etcdctl` that lacked a shared library had none of them.
With one other disk rolled back, the store then went on without an acknowledged job.

## Options

| option | why not |
| --- | --- |
| More phrases, or a list of the phrases that do mean damage | Both guess from a program's words. A broken program can print anything, or exit with 0 and print nothing, which read as "its database is empty". |
| After a failure, run the same programs on a new, empty store as a control | Not built. It passes when the trouble comes and goes, depends on the data's size, or is an `etcd` that is too old for this data. |
| **After a failure, read the files ourselves** | Chosen. |

`examination.py` walks bbolt's tree by bbolt's own rules, decodes each record, checks Hocket's checksums and the snapshot file, and alone may say `Damaged`.
Any other failure makes the member count as missing, so the store waits, and says why. It runs only after a failure, so a sound cold start costs what it did.

The same kind was in two more places. Any error of a read but three counted as damage, so a folder of another account's was "empty": now only a missing file or a
device's error does. And sound data of a later release counted as damaged: now its checksum tells it from a wrong bit.

## The cost

Damage that stops etcd and that we cannot see now needs a person. To count such cases I harmed the used bytes of a database 600 times, with a wrong bit, a sector of zeros or one of noise:
433 were found damaged, 167 still made a seed that passed every check, and none was left waiting. That was etcd 3.4.23, on a small store.

With `etcd` or `etcdctl` replaced by each of six broken programs, none of the 12 condemned a sound disk.
