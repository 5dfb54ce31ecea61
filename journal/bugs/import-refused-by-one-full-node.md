# An import was refused if the node that it reached lacked room

**Found by** the developer who gave layers their floor of free space.

**How it showed.** `image import` failed with "too little free disk", although the site's other two nodes could have stored the image.

**Cause.** The node that took the call stored the upload, unless its disk was slow.

**Fix.** If the image's whole size may not fit, the node passes the upload to the neighbour with the most room, provided that has clearly more. All nodes go by the ledger's figures, so an upload does not go round in circles.

**Cost.** Such an upload crosses the LAN once more. A disk that filled in the last second still refuses it.

**Test.** `TestAnImportIsPassedOnByANodeThatLacksRoom`.
