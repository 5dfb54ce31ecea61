# A file in `aside` whose name was not UTF-8 broke `status`

**Found by** a tester.

**How it showed.** An operator saved a disk as `müller.raw`, in Latin-1, inside the folder `aside`. Once the node had seen it, `status` failed for the whole site.

**Cause.** Each entry of that folder is named in an alarm, and the API's strings must be UTF-8. A name with no dot gave an alarm that named nothing.

**Fix.** The node replaces such bytes as it reads the name, and reports an entry that is no desktop's folder by the name that it has.

**Cost.** None.

**Test.** `TestAFileOfAnyNameInAsideIsReportedInText` in `internal/lab/sim`.
