# Discarding an old standby erased the latest disk

**Found by** a tester.

**How it showed.** A site had lost its ledgers, and set a desktop's three disks aside. `desktop recover --discard`, run to free the name, deleted those too.

**Cause.** A discard is an erasure, and an erasure reaches what is set aside.

**Fix.** The plan names such copies, and the discard is refused until they are gone. A second kind of erasure that spares them was rejected: sites in protocol version 2 would pass it on as the first kind.

**Cost.** The operator removes the folders by hand before the name is free.

**Test.** `TestADiscardErasesNoDiskThatIsSetAside` on real nodes.
