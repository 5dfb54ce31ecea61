# One user could fill a gateway

**Found by** the review of cf2d4c0.

**How it showed.** One token took all 32,768 channels, and nobody else got a handshake.

**Cause.** Only the total was bounded.

**Fix.** A token has 64 channels to each desktop at a gateway, and loses its stalest for a new one. Refusing the new one would lock out a user who reconnects often.

**Cost.** None.

**Test.** `TestOneUsersChannelsAreBounded`.
