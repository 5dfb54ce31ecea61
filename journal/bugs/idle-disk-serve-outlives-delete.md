# An idle disk serve outlived its desktop's deletion

**Found by** a tester of the clients.

**How it showed.** The command still listened 15 s after `desktop delete`, and ended only at its next request. No data was at risk.

**Cause.** The host watched an open disk's record only for a start, and an idle client does not dial again.

**Fix.** The host also ends the stream at a deletion, and the client takes that for final. It costs nothing. An idle client that a move has left without a stream still learns only at its next request.

**Test.** `TestADeletionEndsADisksClientThatIsIdle`.
