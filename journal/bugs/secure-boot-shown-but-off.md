# A desktop was shown with Secure Boot, and had none

**Found by** a tester of release 6.

**How it showed.** A desktop was made with `--firmware secure-boot` from the export of one with `uefi`. It booted an unsigned kernel.

**Cause.** The setting only chooses the variables of a first boot. The export had brought its own, which have no keys.

**Fix.** Brought variables decide, and a setting that differs is refused. `desktop show` reads the variables from the disk, which also covers desktops that exist, and guests that turn Secure Boot on or off. [The design](../secure-boot-keys.md) has the other options.

**Cost.** `desktop show` of a UEFI desktop reads two slots. If its disk does not answer in 500 ms, it shows what the desktop was made with, as the API's lists always do.

**Test.** `TestVariablesThatADiskBringsDecideWhetherItHasSecureBoot`, and `TestSecureBootIsShownAsTheVariablesHaveIt`.
