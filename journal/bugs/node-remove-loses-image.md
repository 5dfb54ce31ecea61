# Replacing a site's nodes lost its images

**Found by** the review of cf2d4c0.

**How it showed.** An image was imported, and the site's three machines were replaced one by one. Every command succeeded, the image was still listed, and no node had its layer.

**Cause.** Nodes fetched only the layers of pushed images and of residents, and a removal did not look at layers.

**Fix.** Every node copies the layers of all its site's images over the LAN. A removal is not done until two nodes that stay have each layer that the site needs. `status` and `image verify` name an image that has no copy.

**Cost.** Disk on nodes that join later, and one listing of the layers' folder a second.

**Test.** `TestASiteKeepsItsImagesOnEveryNodeOrSaysThatItCannot` on real nodes.
