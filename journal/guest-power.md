# What a move or a stop may cost a virtual machine

## A busy disk rebooted the guest

A pause puts off slow disk requests, and QEMU saves each as a structure of 48 KiB, with room for 1,024 segments whatever it holds. About 20 overflowed the 1 MiB for the devices' state, and the supervisor treated every error as fatal.
There were two faults, and they have separate cures.

| For the room | |
|---|---|
| A larger reserve | Two full queues are 25 MB, and there is a queue for each processor. It would also change every guest's RAM. |
| A shallower queue | Changes the hardware of running guests, and slows every disk. |
| Waiting for the disk instead | Is the stall that putting requests off was meant to end. |
| **Compressing the state** | It is nearly all zeros. Two full queues of 254 scattered pages each now fit. |

It is compressed only when it would not fit, because the release before must go on loading what it could before. A guest with many processors and every queue full can still overflow, and so can other things, such as a large ROM.
So a failed save is now only an answer to the pause: the attempt is abandoned with the reason, and the guest runs on.

Whether a desktop rebooted during a move is worked out from its stalls when the move is described. A field in the ledger would be exact for longer, but would not work until a whole site had been upgraded.
The command still exits with 0, which is documented to mean that the desktop is where it was sent.

## Powering off

The first idea was to read the supervisor's exit status. A daemon that has restarted is not its parent, and one that is away would find only a dead socket and boot the guest again.
So the supervisor marks its control page and waits to be killed. QEMU also exits with 0 on SIGTERM, as at a node's shutdown, and taking that for the guest's wish would leave desktops off after a node's restart. Its own message tells the two apart.

A user's `connect` starts a guest that has powered off only when it begins or takes a new connection. Had an open session done so, nobody could have shut a guest down through ssh.
An operator's stop is a different state in the ledger, since operators stop desktops to work on their disks.

## A QEMU that cannot start

Reading `-machine help` would catch the case that was reported, and miss a bad accelerator, a missing ROM or a broken wrapper. The node starts the smallest real guest instead, and remembers a success for a minute.

## Changing the hardware

A desktop's sizes were fixed for its life, and hash trees of different sizes cannot be compared. Making a new desktop from the old would have needed none of that to change, but loses the standbys of a disk that took a night to copy.
A store does not record its size, so a grown disk is the same files opened again, in a new term. Memory is only a cache, and a stopped desktop's is worth little, so a copy of another size simply counts as another desktop's.

## What each way of stopping does

These passages were taken from the manual for release 6.

| What happens | The result |
|---|---|
| The guest restarts itself | It restarts in place, as a PC does. After five restarts, each within two minutes of the last, it is [`held`](../docs/sick-nodes.md#a-desktop-that-does-not-run), with an alarm and an event, until it stays up. |
| The guest starts no operating system | If it has read under 1 MiB of its disk after 30 s, and written nothing, it is [`held`](../docs/sick-nodes.md#a-desktop-that-does-not-run), with an alarm. A guest that waits for a core gets longer. Its screen shows what the firmware says. |
| The guest suspends to idle, as Linux does on this board | A key wakes it, and so does a user's traffic to one of its ports, within about 3 s. A connection that is open and idle does so within 20 s. If a guest that has used its network leaves that unanswered for 30 s, it is [`held`](../docs/sick-nodes.md#a-desktop-that-does-not-run) while the user waits. Typing at its console wakes it too, and its serial driver drops the first few characters. |
| QEMU halts the machine | It is resumed within a second. If QEMU refuses that, as after an internal error of KVM, the desktop boots again. |
| QEMU hangs | The desktop is [`held`](../docs/sick-nodes.md#a-desktop-that-does-not-run) until QEMU answers. |
| QEMU crashes or is killed | The desktop boots again, and its stalls record that. |
