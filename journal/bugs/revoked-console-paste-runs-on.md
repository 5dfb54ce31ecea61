# A revoked user's paste went on into the console

**Found by** a tester.

**How it showed.** After `token revoke`, the guest's serial port received up to 64 KiB more of a paste, for several seconds.

**Cause.** The supervisor moved input at once into a pipe of that size, and a [dismissal](revoked-user-types-on.md) empties only the connection's buffer.

**Fix.** The pipe is kept to 512 bytes. Emptying it at a dismissal would also drop other clients' input.

**Cost.** A console takes at most 512 bytes every 2 ms, which is several times what an emulated guest reads. Those 512 bytes are not taken back, and nor is what the guest's own driver holds.

**Test.** `TestTheEndOfATokenStopsAPasteIntoTheConsole`.
