"""Bursts on links, loop by loop: the network model, compiled with Numba.

`Network` is the way in. The other modules are the compiled parts and the arrays they share.
"""
