# Keeping what the firmware and the TPM confirm

**The problem.** Testers lost a guest's variables or its TPM in five ways. In two, the guest told its user of a change that was on no second node. In three, the state was on the disk and nothing looked in the right place.

## When a change may be heard of

| Option | Verdict |
|---|---|
| Sync each write of the flash | The firmware writes a byte at a time. One rewrite of its store made 39,000 writes |
| Sync at the byte that commits a variable | It needs the store's format, and QEMU's monitor waits meanwhile. A stop must still answer that write, and the guest runs on before it halts |
| Refuse a stop while anything is unstored | A change can begin between the check and the stop. A desktop with a stalled disk could not be moved, which is the cure for one |
| Take no output from QEMU while anything is unstored | The check comes before the read, so it needs a lock. A guest that sets variables in a loop would never be heard |
| **Queue each packet behind the changes that were confirmed before it** | Chosen. It is the output commit of replicated machines, for a state that seldom changes |

There are only two ways out besides the disk: the frames of the network card, and the packets of users' sessions, which carry the console, the screen and the clipboard.
Both may lose packets, so the queue is bounded and a stop empties it. What matters is sent again from the guest's memory.

A TPM command that still waits for its answer holds nothing, since the guest knows nothing yet. Neither does the write of the whole flash that QEMU makes after a move, which would have put a read of the disk into every freeze.
Instead the source notes in the guest's memory that it owed nothing. Without that note the next host holds all output until it has stored what arrived.

## Where the area is

The area lies at the disk's end. After a growth, or a rollback to a smaller snapshot, it lies at a former end until the next boot. The settings listed those ends, but the settings and the disk travel apart.

| Option | Verdict |
|---|---|
| Each order mends the list | That is one more rule kept by hand. A snapshot that was taken between a growth and a boot has its area at neither its own size nor one that recovered settings know |
| Each growth and rollback moves the area at once | It is not atomic with the ledger, and released snapshots and exports are in the other state anyway |
| Each export moves it | There are four kinds of export, and a chain is checked by its content |
| **Find it from the disk** | Chosen. No guest runs before the area has moved, so it is always the disk's last data. A slot's serial says which of the two it is |

An import or a clone finds the last data in its layers' index. A boot has only NBD, with no map of holes, so it tries the list first, and reads backwards only if that fails, and never into the image.
An area in the middle of an imported disk counts only beyond its partitions, since a file server may hold an export as a file.

The seeded test draws 400 histories of 25 steps, from boots with power cuts, growth, snapshots, rollbacks, recoveries, clones, copies and exports.

## Wrong guesses

- I took any size beyond a snapshot's to be fit for a rollback. One that is 1 MiB larger puts the old odd slot where the new even one belongs, and no order of writes moves such an area safely. That rollback is refused, and a slot in the wrong place is ignored.
- The test at first passed with that refusal taken out, since it seldom drew such sizes. Once it did, it also found that a search passed over a half-cleared slot, and left its magic for the guest to see. It has since passed 5,000 seeds.
- I had a boot read the former area again after it had been copied. The older test of power cuts showed at once that this may by then be half cleared.
- The first search of a large disk was reported as a process that does not answer, since the supervisor's loop waits for it. It now shows life while the disk is in use.

## What is left

`disk serve` shows the area. An operator who writes beyond it, between a growth and the next boot, hides it from an import of that disk's export. The desktop's own boot still finds it by the list.
