# A hung server kept a guest's connections for ever

**Found by** the review of cf2d4c0.

**How it showed.** A guest that had closed 512 connections to a silent server could open no more. One that reset stalled uploads left any number of sockets in its daemon.

**Cause.** A relay noticed an end only by reading or writing it. With one direction ended and the other blocked, it did neither.

**Fix.** The router watches the guest's endpoint. A relay goes on reading its stream after the end of the data, and one that cannot write looks each second whether the stream has been closed. The daemon also counts each guest's flows. Ending at any hang-up would have cut an upload that the guest had finished and that a slow server was still taking. So data that has its end is given five minutes to be taken, and any other is reset at once.

**Cost.** A deadline for each chunk. A finished upload of which the server takes nothing for five minutes is now reset.

**Test.** `TestAConnectionThatAGuestHasLeftIsFreedThoughItsServerHangs`, `TestADaemonCountsAGuestsFlowsItself` and `TestAWholeUploadOutlastsItsGuestsConnection`.
