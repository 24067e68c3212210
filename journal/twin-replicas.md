# Two machines with one replica's number

## The problem

A replica is moved, and its old machine is started again with its old site folder. Its member stayed
out of the store, but its scheduler could still use the other members. A replica that finds its own
number leading takes that for its own past life, and stands at once. So the twins deposed each other
several times a second, and took each other's connections to the other replicas. Reading the code showed
worse: both could claim the same epoch, both then believed that they led, and both could write chunks of
one snapshot.

## Options

| option | why not |
| --- | --- |
| Stand only once the log is quiet | The elections stop, but the old twin may be the one that leads, while the others forward to the new. |
| Peers refuse a caller that their `site.toml` does not list | The old twin needs no peer to win an election. |
| Ask etcd for its list of members | It says nothing where a site brings its own etcd. |
| Keep the whole list of replicas in the store | One replica with a mistyped file would shut out all the others. |
| **A claim for each number, won by the newer credentials** | Chosen. |

Credentials name their host, so a move cannot be made without new ones, and one machine dates them all.
The order needs no step from the operator. A replica neither follows the log nor dials a peer until it
has read its claim. It reads it again each second, for the case that the old machine was running first;
for that second the two can still depose each other.

With the check taken out, the fault schedule `twin` saw 56, 53 and 49 epochs in about 8 s.

The costs are one more trip to the store at start-up, and 12 MiB for the library that reads the
certificate.
