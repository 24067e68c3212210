# `import-topology` counted time slices as GPUs

An independent test against other programs' habits found it. It read a node's capacity, which NVIDIA's plugin multiplies. Where the labels say that GPUs are shared, it now takes their count.

`tests/site/test_shared_gpus.py`.
