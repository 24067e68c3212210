# `hocket init` overwrote files

**How it showed.** `hocket init --cluster cluster.toml --site .` rewrote that file and dropped its comments. Any other
`cluster.toml` or `site.toml` in the folder was replaced.

**The cause.** Only `ca.pem` was looked for before writing.

**The fix.** A cluster file that describes the same cluster is kept as it is. Any other file that the site would write
makes `init` refuse, by name.

**The test.** `test_init_overwrites_no_file`, in `tests/cli/test_folders_and_people.py`.
