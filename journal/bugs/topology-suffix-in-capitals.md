# `import-topology` knew YAML and JSON only in lower case

**How it showed.** `topology.YAML` was read as a topology.conf. An independent test read that in the code.

**The cause and the fix.** Suffixes were compared with their case, and now are without.

**The test.** `tests/cli/test_topology_suffix.py`.
