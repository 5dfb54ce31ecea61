# A device that a guest ejected stayed gone through its restarts, and came back at a move

**Found by** a tester of the clients.

**How it showed.** A guest ejected its network card, restarted, and had none.

**Cause.** The slots allow that, and nothing but a load added a model's devices.

**Fix.** The supervisor puts an ejected device back, the disk included, when it next checks QEMU or stops it. Fixed slots would do too, but an arriving machine gets its devices through them, once its memory has told its model.

**Cost.** None until a guest ejects something.

**Test.** `TestAGuestGetsBackTheDevicesThatItEjects`, which failed before.
