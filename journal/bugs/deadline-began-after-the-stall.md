# A request's 5 s began only when a stalled replica got to it

In fault runs on a starved machine, two answers took 7.8 and 10.1 s. Those runs cannot be repeated, but a
stall followed by a whole wait for the store adds up to such times.

The deadline began when the replica's thread read the request, and not when the proxy had it.

The proxy puts the time on each piece that it passes on, and the deadline runs from that. A request that is
already late still gets half a second. A replica that is not running cannot answer at all, and that stays so.

`tests/scheduler/api/test_floods.py::test_a_requests_time_runs_from_its_arrival_at_the_proxy`.
