# `node export --image` built a disk on any file

**Found by** a tester.

**How it showed.** Given the image as qcow2, another version of it, or the image without a private layer, the command saved a corrupt disk and exited with 0.

**Cause.** The file's bytes were used as they were, and never compared with the label.

**Fix.** The file is opened as `image import` does, and imported into a scratch library on the layers that are at hand. The disk is then built only on the label's layers, by hash. Without a label it cannot check, and refuses unless it is given `--unchecked`.

**Cost.** Room for one layer beside the output, while the command runs.

**Test.** `TestDisksAreSavedFromASiteThatHasLostEveryLedger`.
