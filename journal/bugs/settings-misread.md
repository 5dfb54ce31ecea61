# A node's settings could mean something else than was written

**Found by** a tester, from reading.

**How it showed.** `uplink_mbit = "100MBps"` was 100 Mbit/s. `standby_quota = 0` was no limit, and `= 500` was 500 bytes, which evicts every standby. `memory = 65536` was 64 KiB.

**Cause.** Rates were matched in any letter case, zero stood for a key that is left out, and a bare size is bytes.

**Fix.** `MBps` is bytes, and `MBPS` is refused. So are a `memory` or a `standby_quota` under 1 MiB, and an empty `qemu`. Taking a quota of zero as "none" was rejected: an upgrade would then evict the standbys of whoever had meant "no limit".

**Cost.** A node with such a line does not start until it is corrected.

**Test.** `TestARateInBytesIsNotTakenForBits`, `TestASettingThatCannotBeMeantIsRefused`.
