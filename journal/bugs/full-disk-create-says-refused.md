# `desktop create` said that it was refused, and the desktop later ran

**Found by** a tester.

**How it showed.** The host's disk filled just before the command, which exited with 3. The desktop had been made, and booted once there was room. `desktop import` did the same.

**Cause.** The answer took its code from the boot's error, and a full disk's is that of a refusal.

**Fix.** A boot that its host keeps trying is reported as unavailable, whatever holds it up, so the command exits with 4.

**Cost.** The command goes on trying for `--retry-for` first.

**Test.** `TestABootThatWaitsForRoomIsNoRefusal`.
