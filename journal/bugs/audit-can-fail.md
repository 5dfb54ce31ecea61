# A virtual machine's move arrived with no checksums on record

**Found by** the audit, at seed 46301.

**How it showed.** The new host's daemon was stopped 0.18 s after the move's end. The move was shown as arrived, and never with its checksums, though they had been compared.

**Cause.** A virtual machine's freeze is known only once it has got going. So its verdict went to the ledger alone, and all its figures followed later.

**Fix.** From protocol version 5 on, the verdict carries the checksums. One that is committed late does not undo the figures.

**Cost.** Four hashes more in one entry, after the resume.

**What is left.** A host that is stopped in that time still records no freeze. One that dies before its verdict is committed records no checksums either.

**Test.** `TestAGuestThatWarmsUpHasItsChecksumsRecordedAsItArrives`.
