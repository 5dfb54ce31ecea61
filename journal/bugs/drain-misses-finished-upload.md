# A drain did not count a stopped guest's finished upload

**Found by** a tester of outward flows.

**How it showed.** The node was called empty, and switching it off lost most of the upload.

**Cause.** A holder listed the flows of its router, which had forgotten this one.

**Fix.** It also lists each that still has a socket.

**Cost.** None.

**Test.** `TestAWholeUploadOutlivesItsGuest` asks for the count, but passed without the fix too. Only the tester's script shows the difference.
