# Watching the backward pass, instead of sending the gradients

`take_turns` was a DDP communication hook ([pytorch-hook.md](pytorch-hook.md)). So it had to send the
gradients itself, exactly as PyTorch would. Run on several ranks over gloo, it did not. Here "(" is
the gate seeing a burst begin and ")" its end, over four steps:

| setting | the communication hook | now |
| --- | --- | --- |
| sparse gradients | crashed | `()()()()` |
| `skip_all_reduce_unused_params`, last layer unused | `))))`: never held | `()()()()` |
| the same, first layer unused | `((((`: never reported | `()()()()` |
| `static_graph` with two dtypes | `((()()()`: held three times in a step | `()()()()` |
| a hook of the user's own | cannot be: DDP takes only one | a burst each step |
| FSDP2 | no such hook | a burst each step |
| `python_reducer`, or a model that is not DDP | not supported, and no warning | warns, runs free |

## Options

1. **Mend the hook, case by case.** Each case is a piece of PyTorch's reducer to copy and keep up with.
   It would still take the one hook that a model has, and do nothing for FSDP. Not built.
2. **Wrap PyTorch's own all-reduce hook.** It divides by the ranks, where DDP with no hook multiplies.
   That was already known to change gradients on three ranks.
3. **Only watch.** Hooks on the parameters see gradients become ready, and autograd's final callbacks
   see the end. Nothing of ours touches a gradient, so none can change. This was chosen.

The price is that a hold stops the whole backward pass, as it did before, and not only the sending. Only
a communication hook could let compute go on meanwhile. It also leans on a few private names in PyTorch.
If one goes away, the job gets a warning and runs free.

## What it took

- **Where to hold.** The first gradient is too early: in examples/train.py the largest layer's backward
  pass lies between it and the first bucket. So it waits for 1 MiB, as DDP does. With unused parameters
  that much may never come, so there it holds at the first gradient.
- **Where it ends.** DDP and FSDP wait for their collectives in a final callback that is queued after
  ours. So ours only queues another. Under reentrant checkpointing each layer has a backward pass of its
  own, whose end is not the end: there the callback is passed outwards.
- **A backward pass that raises** runs no final callback. Only autograd holds our record of a pass, so
  that record dies with it, and the next pass starts afresh.
- **`no_sync`.** I first read the flag that DDP sets in the forward pass. A forward pass under `no_grad`,
  between the real one and its backward pass, clears it although DDP still sends. Now either flag counts.
  A job that wraps only its forward pass in `no_sync` is therefore held in passes that send nothing.
- **FSDP2** also has hooks on its parameters, but they run after each reduce-scatter, which is too late.
  So it is held at the gradient of its outputs. Its bytes depend on the mesh, the precision and
  resharding, so it reports none, rather than a guess. Nor does DDP with a hook that may compress.
- **The ranks no longer meet before the gate.** That collective is safe only if every rank makes it
  every time. One that has joined early, or has given up timing after an error, would hang the others.
  Every process now reports its own loops, which cures the fault that the meeting was for.

## Checks

Watching costs about 2 µs for each parameter tensor. A backward pass through 300 tiny ones took 6.18,
6.87 and 5.23 ms of processor time, against 5.57, 6.27 and 4.68 without (medians of 200, alternately).

tests/gate/cases.py trains each setting twice on three ranks, and compares gradients bit for bit. It
also counts the process group's collectives, to show that they fall inside the burst.

By hand, on two ranks, with and without the callback: Lightning 2.6 (accumulating, manual optimisation,
and FSDP2 by `ModelParallelStrategy`) and Transformers 5.27 (accumulating, reentrant checkpoints, and
compiled). All six ended with the same weights, and had one burst for each pass that sent.

## Accelerators: not measured

No accelerator could be had, so the cost, the exactness of a turn and the jitter of real loops are
still unknown. `bench/run gpu` is written to measure all three. It has run only on processors, with
stand-ins for CUDA's events. tests/gate/cases.py uses NCCL where it can, and has a case for CUDA graphs.

The program runs ahead of the device, so a hook's moment is not the burst's. The choices, by reasoning alone:

- **Wait for the stream, then hold the program.** This is what is built. It is simple, but it empties the
  device's queue twice a step, even when the job runs free.
- **Hold the stream, by running the gate as a CUDA host function.** The program keeps its lead. But the
  gate then needs Python's lock, and a thread that waits for the device while it has that lock would
  hang the job for good.
- **Measure with CUDA events, and wait only when there is a turn to meet.** Try this next if the first
  proves costly. The gate would have to accept times after the fact.
