# An expired admin went on using a disk

**Found by** the review of cf2d4c0.

**How it showed.** A `disk serve` that began before the credential expired went on reading and writing.

**Cause.** The watch on a stream looked for a revocation alone.

**Fix.** It also ends at the expiry, and closes the request's body, which ends an upload that never looks at its context. The gateway's log lines now give an admin's credential by its public ID in JSON too.

**Cost.** None.

**Test.** `TestAnOpenDiskAndAJoinTokenEndWithTheirCredential`.
