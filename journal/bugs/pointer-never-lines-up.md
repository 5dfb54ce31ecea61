# The guest's pointer was hundreds of pixels from the user's

**Found by** a tester, with TigerVNC and a guest in X.

**Cause.** A viewer sends positions, and the machine had only a mouse, whose differences the guest accelerates from an unknown start.

**Fix.** A guest that boots gets a virtio tablet, as a new model, so one that is running keeps its devices. The relay also undoes QEMU's scaling by a width that it has rounded up to 16, which put the pointer up to 8 pixels off at 1400, and keeps a drag beyond the window on the screen.

**Test.** `TestTigerVNCTypesAndPointsThroughMovesAndOutages`, its twin for noVNC, and `TestThePointerIsScaledAsQEMUWillScaleItBack`.
