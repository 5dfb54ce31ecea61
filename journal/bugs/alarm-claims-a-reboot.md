# An alarm said that a desktop with wrong memory had been rebooted, when it had not

**Found by** a tester, by reading.

**How it showed.** A site in protocol version 3 hears of a mismatch, and reboots nothing. Once it was upgraded, or the desktop had moved to a site that was, `status` stopped advising a stop and a start, and said that the desktop had been rebooted.

**Cause.** The alarm chose its words by the ledger's present version.

**Fix.** It goes by whether the desktop's record has a reboot since that move.

**Test.** `TestAnAlarmSaysThatWrongMemoryIsGoneOnlyAfterAReboot`. It calls the new function, so it was not seen to fail on the old code.
