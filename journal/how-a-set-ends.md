# How a set ends

A set is several jobs, each with its own clock, shims and cancellation. An independent test of the clients showed four ways in which a heterogeneous job's script went on after its trainer had been ended, or came back without it. Making a set one job would rewrite the attempt, the shims and the pools, so it was not tried. None of the options below was timed: they differ in what can go wrong.

## What `srun` does when a component ends

A component's shim knows that it is ending, but not whether the script is too.

| option | verdict |
| --- | --- |
| `srun` fails at once. | Not enough. `srun train; echo done` still finishes, and the job succeeds. |
| The step counts as lost, which ends the script. | Wrong for `scancel 12+1`, which scripts use to dismiss a server. A time limit would also pass for a fault of the network. |
| The shims of all components hold each other, as those of one job do. | Each would need every component's key and addresses, and would still not know why it ends. |
| **`srun` waits for the scheduler's word.** | Chosen. The script's list of parts already carries it. |

The component leaves that list only if the script is to go on without it. While the script is stopping, or its own limit is about to come, the launch has no list, and the shim keeps the last. So no order of messages can release `srun` before the script is held. The cost is a wait while the script's agent is away.

## A component that runs out of time

| option | verdict |
| --- | --- |
| Refuse different limits. | Equal limits have the same race, and different ones worked in 0.5. |
| Give later components no limit of their own. | With the script's server silent, they would run into reservations and promised starts. |
| Revive a finished component at a requeue. | An end is final: dependents and the history have been told. |
| **Hold it, with no servers, until the script ends or is queued.** | Chosen. It is shown as pending meanwhile. |

## A step whose peer was ended

It may exit well, in a component that has yet to hear. So [its `srun` asks the others](bugs/step-followed-its-peer-in-another-component.md) before it returns.
