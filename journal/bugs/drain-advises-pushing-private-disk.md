# A site's drain advised pushing a user's disk to every site

**Found by** a tester of the operator's tools.

**How it showed.** While a `desktop import` was under way, or for ten minutes after it was killed, `site drain` named its `import-...` image and advised `image push`. That made the disk an ordinary image at every site, which no erasure removes.

**Cause.** The drain's caution took in every image that no other site has.

**Fix.** It leaves private images out. One that a desktop has taken travels with that desktop. A push by name is [refused too](push-publishes-private-import.md).

**Cost.** None.

**Test.** `TestADrainAsksForNoPushOfAUsersDisk`.
