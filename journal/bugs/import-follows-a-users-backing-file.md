# One user's qcow2 file could bring the next one's disk with it

**Found by** reading, before any release had it.

**How it would show.** An operator keeps the disks that users have handed in in one folder, and imports each. One file's header names another as its backing file. `desktop import` then made the first user's desktop of the second one's disk, and said nothing.
With `--sha256` it checked the named file alone, and so passed a chain whose other files were damaged.

**Cause.** Chains of exports are read by following backing files. A file outside the folder needed a matching label, but any inside it was trusted, so that one which `qemu-img` had compressed would still do.

**Fix.** There is one rule for every place: both labels must have the same hash of the backing file's content, which only somebody who has that disk can know. `--sha256` is refused for a chain.

**Cost.** A chain in which `qemu-img` has rewritten a file must be flattened first. One that has only been renamed and rebased still imports, now from any folder.

**Tests.** `TestAChainThatIsNotTheExportedOneIsRefused` and `TestNoChainIsVouchedForByTheHashOfItsLastFile`.
