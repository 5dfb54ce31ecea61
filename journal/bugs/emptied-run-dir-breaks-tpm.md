# A guest's TPM failed for good after run_dir was emptied

**Found by** emptying `run_dir` under a UEFI guest, which the manual says that a running desktop survives.

**How it showed.** The next TPM command that stored anything failed, and so did every later one until the desktop was stopped. The desktop was `running`, with no alarm. What had been stored was safe.

**Cause.** swtpm kept its state in a folder there. The supervisor makes its own folder again, but swtpm's working folder and its Landlock rule both name the old one.

**Fix.** swtpm uses its single-file backend on a `memfd`, which nothing can remove. That file changes in place, so the supervisor reads it only after a command, and before a resume. What is stored on the disk is unchanged.
swtpm now needs no right that QEMU lacks, so its two exceptions from the confinement are gone, and its secrets are in no file.

**Turned down.** Another folder, which somebody can empty too, and which erasure would have to know. A private mount, which needs user namespaces. Rebooting the guest.

**Cost.** The supervisor knows the header of that file, and ends the machine with a clear error if swtpm changes it. Only swtpm 0.7.1 has been tried.

**Test.** `TestAKeyThatIsSealedInTheTPMGoesWhereverTheDiskDoes` empties the folder before it seals its key.
