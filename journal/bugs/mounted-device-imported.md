# An import took a block device that was mounted and being written

**Found by** a tester.

**How it showed.** `image import` of a live volume succeeded, and gave a disk that had never existed.

**Cause.** The check for changes compared the size and the time of the device's node, which a file system's writes do not touch.

**Fix.** A device is opened exclusively, which fails if it is mounted or held by a driver. The kernel's counts of its writes are compared afterwards too.

**Cost.** A volume that is mounted read-only is refused as well.

**Test.** `TestADeviceThatIsInUseIsRefused`, on a loop device.
