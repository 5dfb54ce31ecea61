# A restored site obeyed a revoked admin once its review had ended

**Found by** a tester of release 6.

**How it showed.** A site's machines were put back to before `operator revoke`, and that was announced. Datagrams got through before TCP did. The revoked admin exported a disk, and issued credentials that outlasted the cut.

**Cause.** A node asked for a comparison of rosters only while its ledger's review was open. The review ends by datagrams, and rosters are pulled over TCP.

**Fix.** Each node stores the last restart of its site since which it has compared, and whether its keys have been copied. The doubt ends only with a comparison, which the node tries by itself every second. [operators-in-a-cut](../operators-in-a-cut.md) has the options.

**Cost.** A small file beside the roster.

**Tests.** `TestADoubtOutlastsTheReviewUntilRostersHaveBeenCompared` and `TestADoubtOutlastsItsDaemonAndADamagedRecordBeginsOne`.
