"""Hocket as a guest: a single-user site on the nodes that another scheduler, its *landlord*, lends.

Every node of an allocation runs a `keeper`, and the first also runs a `steward`. They share nothing
but the site folder's `records`. Three rules keep the promises:

- Only the landlord's word shows that an allocation has ended, or that of a lone machine which has
  seen all its processes go. Silence and failures show nothing. The same holds for a lost node.
- A server lasts for one allocation. A node that comes back is a new server under its old name, so
  a late fence cannot hit it, and a late agent is not let in.
- One allocation at a time runs all the replicas, whose disks are in the site folder. Another takes
  them over only on that word, and they then start as after a power cut.
"""
