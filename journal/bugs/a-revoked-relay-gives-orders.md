# A revoked relay could still run anything on its servers

The manual admitted it. Agents trusted any certificate that named their relay, and could learn of a revocation only through that relay.

A replica that admits a relay now signs it a dated pass every 10 s, and an agent hears a relay only while its pass is within 30 s of the
agent's clock. So a revoked relay that misbehaves keeps its servers for at most 30 s, where an honest one lets go at once. It costs each
agent about 600 bytes and two checks of a signature for each pass. An agent whose clock is off by more goes to a replica instead.

Two designs were rejected unbuilt. If agents asked the replicas themselves, a large site would make the handshakes that relays exist to
spare. A signature on each order would close the 30 s too, but costs the replica's thread one for every server of a wide job.

`tests/relay/test_passes.py`. `test_real_relays.py` shows that sound relays keep their agents.
