# A push published the disk that an interrupted import had left

**Found by** a tester of the clients.

**How it showed.** `desktop import` was killed between its upload and its desktop. `image skew` said that the other sites lacked the leftover `import-...`, and `image push` took it. The disk then outlived its desktop's erasure, and another user's desktop could be made from it.

**Cause.** The API's description of an image dropped `Private`, and nothing that looks a name up checked it.

**Fix.** The description has it. `image push`, `--on`, and `desktop create` without `private_image` refuse such a name, and `image skew` holds it against its own site only.

An admin who gave `image stack` the layer's hash, which `desktop show` prints, could still make an image of it, at any site. That call and `RecordImage` now ask every site whether it knows a layer as a user's disk, and refuse it unless some site also has it in an image for all.

**Cost.** A round trip to every site for each `image stack`, and 4 s while one is silent.

**Tests.** `TestAUsersDiskThatStillHasItsNameIsNeitherMissedElsewhereNorPushed` and `TestAUsersDiskIsNotPublishedByItsHash`. The refusals of `desktop create` and `--on` were seen on a real cluster, and have no test.
