# A token went on working while a sweep asked its age

**Found by** a reading of the manual's limits.

**How it showed.** A site that heard late of `token revoke` let an old token work for 1.5 s more than the promised second, if the dates missed it.

**Cause.** The sweep [asks for ages](sweep-ends-replacement-token.md) first, and the token worked meanwhile.

**Fix.** Its question goes to each node of the site anyway, and now suspends those tokens there for 2 s.

**Cost.** A replacement token of unknown age has its input held up for about that long, once.

**Test.** `TestATokenOpensNothingWhileASweepAsksItsAge`.

**What remains.** Up to [512 bytes](revoked-console-paste-runs-on.md), or a few dozen keys, that QEMU took while the token was live still reach the guest.
QEMU cannot give them back. If `revoke` waited for them, a guest that reads nothing would hold it up for ever, and the guest's own driver would still act on them later. `TestNothingThatARevokedUserTypedReachesTheGuestLater` shows what is left, and is expected to fail.
