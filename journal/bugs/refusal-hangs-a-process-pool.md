# A refusal in a worker hung `multiprocessing.Pool`

An independent test of the clients found it. Unpickling called `Refused.__init__` with the message alone, which killed the pool's thread for results.
Now every `HocketError` is rebuilt without `__init__`.

`tests/client/test_errors.py`.
