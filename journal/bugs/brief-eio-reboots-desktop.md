# Six seconds of I/O errors at the host rebooted its desktop

**Found by** a tester, in the first fix for [unreadable sectors](unreadable-sector.md). It was never released.

**How it showed.** Reads and syncs at the host failed for 6 s. The desktop booted on a peer, because its copy was "damaged".

**Cause.** A store that could not be opened for 3 s was given up, also at the host, where that costs the memory.

**Fix.** A host never gives its copy up for errors. It resigns after `failover_after`, as for any failing disk. [shared-eio-downs-site](shared-eio-downs-site.md) has the rest of the rule.

**Cost.** None.

**Test.** `TestUnreadableSectors` in `internal/lab/sim`, in the parts about failed syncs that pass at the host.
