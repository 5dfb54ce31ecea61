# A stale Caps Lock made capitals of accented letters

**Found by** a tester of the clients.

**How it showed.** With `vnc-fr`, Caps Lock was turned on, and later off in another window. "café" then arrived as "cafÉ".

**Cause.** The relay makes up for the guest's lock with Shift. That works only for a letter whose capital is on the same key, and XKB makes capitals of the others too.

**Fix.** The lock is turned off before any other small letter.

**Cost.** One press of the lock, at that letter.

**Test.** `TestAStaleCapsLockIsTurnedOffForALetterWhoseCapitalIsOnNoKey`.
