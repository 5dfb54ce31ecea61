# A failover went back to the host whose disk hung, for ever

**Seen** in "boots elsewhere if a read never ends", at seeds 51 and 220 of 300. I took it for a script with too little patience, until the trace showed a new epoch five times a second.

**Cause.** The host had stored one write that no peer had yet. So when it resigned (X8) its disk was the newest, and D3 chose it again. It had been failing for longer than `failover_after`, so it resigned at once, before its writer had brought a peer up to date.

**Fix.** A failover leaves out a replica whose ailment is urgent, if the others are a quorum. That is what it did for a shunned one, and is safe for the same reason: any quorum has every acknowledged write. It is the leader's choice, and no rule of the ledger. All 300 seeds pass.

To let the host resign only once a peer is in step would have waited for ever on a disk that cannot be read.
