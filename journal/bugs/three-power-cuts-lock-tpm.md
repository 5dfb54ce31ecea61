# Three power cuts locked a desktop's TPM out

**Found by** a tester of release 6.

**How it showed.** A guest used its right PIN at each boot. After three forced stops the TPM refused it, and gave one try back for each 1,000 s.

**Cause.** A TPM counts an unclean stop as a wrong PIN, and libtpms allows three. A failover is such a stop.

**Fix.** When the firmware has started the TPM, the supervisor raises that limit to 32, as Windows does. It does so only while the limit is the library's and the lockout has no password. Anybody can end such a lockout, so nothing is weakened, and desktops that exist are served too. Never counting a cut was turned down, since that would let PINs be guessed between cuts.

**Cost.** One more command to the TPM at each start, and two at the first.

**Test.** `TestPowerCutsDoNotLockTheTPMOut`.
