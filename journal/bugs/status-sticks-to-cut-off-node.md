# `status`, `events` and `move list` stayed with a node that had no quorum

**Found by** a tester, from reading.

**How it showed.** The first node of a client file was cut off from the rest of the cluster. `status` then showed its healthy site as having no quorum and every other as silent, `events` gave old ones, and `move list` none.

**Cause.** A node answers these calls without a quorum, so that an operator can see what is wrong. The client went on to another node only after an error.

**Fix.** If an answer has gaps and its node is not ready, the client asks one that is. `status` takes each site from the answer that has it, and the lists take the answer that lacks fewer sites.
So a site that has no quorum, and that no other reaches, still shows its alarms. `rush report` and `image skew` do the same. It works with nodes of cf2d4c0, since it needs only `/readyz`.
To refuse such calls at the node was rejected, since a site's last node is the one that knows what is wrong.

**Cost.** One more round trip while any site is silent. Up to 3 s more if the first node has no quorum and the others are silent.

**Test.** `TestAnAnswerWithoutAQuorumStandsOnlyWhereNoNodeHasABetterOne`, and on real nodes `TestAClientGoesOnFromANodeWithoutAQuorum`.
