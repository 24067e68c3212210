# A sound request is refused as malformed during a cut

The outside check saw this once. A one-way cut held up a submission's body, the replica's wait for it timed out, and it answered
`malformed`, which is final. A timeout is an `OSError`, and shared its handler with a body that is badly framed.

It now answers `unavailable`, so the client tries another replica. `test_a_request_whose_body_a_cut_delays_may_be_sent_again` in
`tests/scheduler/api/test_api.py` shows it.
