# Bringing the guest back

[UEFI and the TPM](firmware.md), [KVM's check](kvm.md) and the new screen were written against 044f7a6, and left out of the core's merge by f938df88. This is what reverting that took.
Eight files conflicted, and all of it compiled after two more edits. **No UEFI guest could then start,** for two reasons that only real processes showed.

| What failed | Why | Now | Turned down |
|---|---|---|---|
| swtpm: `CMD_INIT: 0x101` | Landlock now lets QEMU write no file, and swtpm keeps its state in one | It may make, write, rename and remove plain files in its own folder. It may make no link or pipe, since the supervisor reads that file | Running it unconfined. It parses what the guest sends |
| The same, after that | It calls `fchmod` on each file that it reads, and the filter refuses that. I first blamed the option `mode=0600`, and `strace` showed otherwise | The filter answers that call with success and does nothing | Allowing it. Landlock does not guard modes, and swtpm can open the system's libraries |
| `open …/screen: no such file` | The supervisor now holds QEMU's screen socket from its start. A UEFI QEMU has none until it has read its variables, which needs a lease | It is held at the first run | |

The first two exceptions went again when swtpm's state [moved into memory](bugs/emptied-run-dir-breaks-tpm.md).

## A guest beside the last release

A node of 7abad894 has no port for the agent, and refuses settings that it does not know. So a guest that boots with that port could not be drained to such a node.

- **A survey at each boot,** which I kept from the earlier work: the node knocks at those whose version it has not heard, for at most 500 ms. It also counts its own site as older until the ledger is upgraded, since until then a node may go back.
- A setting of the desktop, filled in at its creation. It needs the same survey, and older desktops would never get a clipboard without an operator.

A node that is silent and was never heard counts as upgraded. The cost of that mistake is a refused move to its site until the site is upgraded, or the guest is started again.
UEFI, x86-64-v3 and user data are refused at a site that is not upgraded, by one rule that also covers a guest with no outward network.

## Whose TPM it is

A clone had the original's TPM, and with it the endorsement key and every sealed secret. A desktop from an image that had been exported could even read the old state, since its own area was put after it.

| Option | Why not |
|---|---|
| Zero the area in the clone's layer | It loses the boot entries too, and does nothing for images, which are shared |
| Note the area's serial at the creation, and disregard states up to it | A disk that grows starts its serials again, so that would wipe the clone's own TPM |
| Note a hash of the foreign state | A clone is made from a stream, and the area may lie at a former end |

The area now records which desktop wrote it, and a desktop with `fresh_tpm` disregards another's. That needs no step at the creation, and holds through rollbacks and for clones of clones.
`desktop import` and `recover --as` keep the TPM, since both are there to get at an encrypted disk again. Neither had worked for a disk that had grown, whose former sizes a new desktop refused.

## KVM

It is not the default. `lab try-kvm` has been run only with a script that emulates when it is asked for KVM. The three tests that need the real thing have a build tag, so that no skip passes for a check.
