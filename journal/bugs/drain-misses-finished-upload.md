# A drain did not count a stopped guest's finished upload

**Found by** a tester of outward flows.

**How it showed.** The node was called empty, and switching it off lost most of the upload.

**Cause.** A holder listed the flows of its router, which had forgotten this one.

**Fix.** It also lists each that still has a socket, and keeps that until the server has the data. The first alone did not help, since the kernel had taken the rest.

**Cost.** None.

**Test.** `TestAnUploadCountsUntilItsServerHasIt`.
