# `connect` said nothing for half a minute when the network was down

**Found by** a tester.

**How it showed.** With the user's own network down, `connect` told of the silence after 25 to 42 s, and not 3.

**Cause.** It waited for the API to give the reason, and that call is repeated for 20 s.

**Fix.** If no reason has come within 2 s, it tells of the silence without one. A short deadline on the call would have kept it from ever passing a dead address.

**Cost.** One more line of output when the cluster is slow.

**Test.** `TestConnectTellsOfASilenceBeforeTheAPIHasFailed`.
