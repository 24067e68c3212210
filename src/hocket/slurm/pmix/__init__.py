"""`srun --mpi=pmix`. The protocol is spoken by the site's own libpmix, and never by Hocket.

On each of the step's nodes, srun first starts a `server` as a step of its own, under the job's
account. That loads the `library`, and gives the variables by which the node's tasks find it. What
the library must exchange with other nodes goes through srun's `world`, as `messages` on each
server's input and output. So it needs no port, and has the keys, retries and bounds of any step.
"""
