# Issuing credentials changed who you were

**How it showed.** After `hocket issue operator aaron`, the first operator's commands acted as Aaron, and cancelled
his jobs.

**The cause.** With nobody named, a client took the first credentials in alphabetical order.

**The fix.** `hocket init` writes the folder's own person to the file `person`. Without that or `$HOCKET_USER`, a
folder with several people's credentials is refused. A name is no longer read as a pattern. The cost: a folder that
was made earlier, and holds several people's credentials, needs one of the two.

**The test.** `test_issuing_credentials_does_not_change_who_you_are` and the two after it, in
`tests/cli/test_folders_and_people.py`.
