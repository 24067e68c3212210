# Credentials, and a review as an attacker

## The problem

Hocket runs commands on every server. Agents' keys sit on 12,000 machines where users run code, so
some will be stolen, and a stolen one must be worth little.

## Choices

Only the chosen side of each was built.

**Certificates for everyone, and tokens only for browsers.** One mechanism, no table of users in the
log, and a replica can tell who calls with no quorum. P-256, since browsers do not take Ed25519. A
site of 12,000 servers took 3.6, 4.3 and 5.9 s to issue, on a busy machine.

**Two authorities.** etcd lets in any certificate of its authority. Its own users and roles do not
work through the JSON gateway with certificates. A second authority is a few lines, and cannot be
set up wrongly.

**No check of a replica's host name.** Only replicas' certificates are good for serving, and any
replica will do. So a replica can be reached at any address. A test has an agent pose as one.

**Revocation in a file, not in the log.** The log would reach every replica by itself. But a restore
would undo it, and a replica that has just started would not know it yet. The file must be copied to
three machines. It voids what was issued to a name *before a time*, so a person whose key was stolen
can keep her name. The time of issue is in the serial number. (A file alone proved too little:
[it is now in the log as well](bugs/old-disk-forgets-revocation.md).)

## What the review found

We read the API, the agent protocol and the agent against the rules: own jobs only, operators only,
own server only, never root, every input bounded. The checks on each route held. These did not, and
were fixed in 03baf40:

| hole | remedy |
| --- | --- |
| Nothing could be revoked, and any user could mint a token for a year, past her certificate's end. | `hocket revoke`. A token carries its certificate's time of issue and ends with it. |
| A stranger could hold idle connections until the replica ran out of files. | A cap for each person and one for all strangers. The oldest go first, since refusing the newest lets idle ones keep everyone out. |
| A browser that held a certificate would show it for any site's page. | A request with an `Origin` needs a token. |
| A job could take the name of the agent's lock during a restart. The agent then never started, and the job could not be stopped. | The lock counts only if the agent's own account holds it. |
| `hocket dashboard --open` put the token in the browser's arguments, which any account can read. | It goes by way of a private file. |

It also found a plain bug: under a root agent, a job could not open `/dev/stdout`.

Left as they are, and listed in `docs/security.md`: anyone may name any tenant or priority, and jobs
on one server are kept apart by their accounts alone.
