# No UEFI desktop started with swtpm's next release

**Found by** a tester of release 6.

**How it showed.** With swtpm built from its main branch, `desktop create` failed with "TPM result for CMD_INIT: 0x9", and `doctor` found nothing wrong.

**Cause.** That swtpm opens its state with `O_NOFOLLOW`, and was given `/proc/self/fd/4`, which is a link. `doctor` only looked for the program.

**Fix.** The state is a file in a folder inside the guest's, which only swtpm may write. Both it and the supervisor keep that open, so [an emptied `run_dir`](emptied-run-dir-breaks-tpm.md) still does no harm. `doctor` starts a UEFI guest. It was tried with a script that refuses links, and not with that swtpm itself.

**Cost.** While a guest runs, its TPM's secrets are in a file of `run_dir`, and take room there.

**Test.** `TestTheTPMNeedsNoLinkAndOutlastsItsFolder`, and `TestAFirmwareThatIsInstalledButDoesNotStartFails`.
