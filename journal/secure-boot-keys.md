# Which desktops have Secure Boot, and with which keys

**The problem.** The setting `firmware` only chose the variables of a first boot, and was shown as if it were the truth. It was guessed from any signed file. And Microsoft's authorities of 2011 have expired.

## What is shown

| Option | Verdict |
|---|---|
| Force the variables to match the setting at each boot | Desktops that run an unsigned kernel today would stop booting |
| The supervisor reports it | Not for a stopped desktop, nor from a supervisor of 9656ac03 |
| The host writes it to the ledger | A new command and field, which every rollback and recovery must remember |
| **The host reads the variables when it is asked** | Chosen. It is right after any history. Lists read no disks, and the command's table of desktops has no such column |

An export's variables could have been replaced by the template's when the setting differs. A node of 9656ac03 would not do that, so the difference is refused.

## Which loader

The first design searched raw bytes, so as to have no FAT parser in the daemon. The parser is read-only, bounds every chain and depth, and takes nonsense for a missing file. It is compared with mtools on all three kinds of FAT, and fuzzed.
It reads which authority a signature names. It does not verify it, since a mistake there would turn Secure Boot off in silence, while the firmware's refusal shows.

## The keys of 2023

The three certificates come from Debian 13's `python3-virt-firmware` 24.11-2. That for third parties is byte for byte the one in the signature of Debian 12's shim. No loader that the Windows authority has signed was at hand to try.

My first plan was to add them to every desktop at its next boot. But the firmware measures its keys into PCR 7, so that would have locked every disk that is sealed to it, by a mere upgrade.

| A desktop | Gets them |
|---|---|
| Whose TPM is new | At that boot, since nothing is sealed |
| Whose loader no present key admits, and a new one would | At that boot. Another authority changes PCR 7 anyway |
| Whose loader boots | Not yet. Its guest can install Microsoft's own update of the keys |
| Whose owner has removed the authority of 2011 | Never |

The loader is the first that a boot entry names, or else the default one. QEMU reads the flash only as it starts, so the supervisor looks again when a guest restarts itself, and ends it if the keys are then needed.

A guest that 9656ac03 had made had the same PCR 7 after the upgrade and a new boot. It then changed to a shim with only the new signature and restarted itself, and came up with Secure Boot after one more boot.
