# Two restored sites took each other's word on tokens

**Found by** a reading of the manual's limits at 044f7a6.

**How it showed.** A site and a registrar of its desktop's name were both restored. An ended token opened the desktop until a third site answered.

**Cause.** One registrar's answer let users in.

**Fix.** Users wait for what the boot waits for: every site, or the witnesses, who are sent a serial whenever a token ends. The rule about registrars is gone.

**Cost.** None after a power cut, since the desktop is not running before then. After `site recover`, users of desktops that still run wait for more sites than before.

**Test.** `TestARegistrarThatIsRestoredTooLetsNoEndedTokenIn`.
