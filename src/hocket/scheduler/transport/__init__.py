"""A replica's connections, and the TLS proxies that hold those with people and agents.

When a replica dies, thousands of callers come to each of the others at once. Their handshakes would
take seconds of the one thread that also has to commit entries. So separate *proxy* processes do
them, and pass the plain bytes of all their connections to the replica in batches. A proxy does not
parse what it carries and answers nothing itself, so no caller can take a live proxy for a live
replica.
"""
