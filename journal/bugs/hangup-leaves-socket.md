# A socket that `connect` left behind kept it from starting again

**Found by** a tester.

**How it showed.** After its terminal was closed, `connect` on the same unix socket failed with "address already in use".

**Cause.** A process that is killed leaves its socket's file.

**Fix.** `connect` and `disk serve` replace a socket on which nobody listens. A live socket, or any other file, is still refused.

**Cost.** None.

**Test.** `TestADeadSocketIsReplacedAndNothingElseIs`.
