# Cancelling many jobs waited out an outage twice

An independent test of the clients found it. It took 31 s to fail, not 15: the request for all hid `Unavailable`, and the first job was then tried alone.
Now an outage ends the tries.

`tests/client/test_cancelling_many.py`: `test_an_outage_is_waited_out_only_once`.
