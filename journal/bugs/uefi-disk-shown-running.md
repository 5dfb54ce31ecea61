# A disk that only UEFI boots hung, and was listed as running

**Found by** the project's own records.

**How it showed.** The virtual machine stayed in its BIOS, and nothing said why.

**Cause.** Any GPT counted as bootable.

**Fix.** A create of a virtual machine is refused, also with `--guest qemu`, if the disk has an EFI system partition and its first sector has no code, or only Windows's over a GPT. The import is not refused, so that the disk can be mended through `--workload off` and `disk serve`.

**Cost.** A create that names `qemu` reads the image first, as one that names nothing does. A disk with other boot code that fails still hangs, as on any PC.

**Test.** `TestADiskThatOnlyUEFIBootsGetsNoVirtualMachine`, on made-up sectors and no installed system, and `TestAVirtualMachineTakesADecimalSizeAndNoUEFIDisk`.
