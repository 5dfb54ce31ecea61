# The tests of a closed terminal failed under `nohup`

**Found by** a run of CI at 044f7a6.

**Cause.** Their commands inherited an ignored SIGHUP, and rightly went on ignoring it.

**Fix.** A test binary that starts with the signal ignored catches and drops it instead, so its children start with the default.
