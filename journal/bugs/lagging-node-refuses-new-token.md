# A node that lagged refused a token that had just been issued

**Found by** a tester, from reading.

**How it showed.** `connect` would exit with 3, and say that the token opens no such desktop.

**Cause.** A node with a lease may be 2 s behind its site, and a token was given up on after one.

**Fix.** A node calls a token unknown only once its ledger is newer than the question. Until then a host passes on none of its packets, and cuts nothing.

**Cost.** After `desktop assign`, the last user's input stops as soon as before, and their connection is cut up to half a second later. A wrong token costs a renewal of the lease, which all that wait share.

**Test.** `TestAHostThatLagsRefusesNoNewToken`.
