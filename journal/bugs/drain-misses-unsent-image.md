# A site was called empty while it had the only copies of another site's image

**Found by** a tester of the operator's tools.

**How it showed.** An image was pushed, and removed at its first site before it had arrived. That site's drain ended with no word of it.

**Cause.** The drain looked only at its own site's images, and at other sites' desktops.

**The fix,** its cost and its test are those of [site-drain-ends-with-no-layer](site-drain-ends-with-no-layer.md).
