# The checkpoint of a pause hid a later change of user

**Found by** a developer, from reading, and then in the simulation.

**How it showed.** A desktop moved from a to b, and was assigned there. Site a heard of that before it had the verdict. A recovery from its checkpoint would have been for the former user.

**Cause.** The checkpoint was described at the verdict. It then had the former user together with the new handover, which a recovery took for carried out.

**Fix.** It is described at the pause. In protocol version 4 it leaves out a handover from the attempt's epoch or later.

**Cost.** None.

**Test.** `TestTheCheckpointOfAPauseHasNoHandoverThatCameAfterIt`.
