"""Processes that hold a replica's TLS connections with people and agents.

When a replica dies, thousands of callers come to each of the others at once. Their handshakes would
take seconds of the one thread that also has to commit entries. So proxies do them, and pass the
plain bytes of all their connections to the replica in batches. A proxy understands none of what it
carries and answers nothing itself, so no caller can take a live proxy for a live replica.
"""
