# A console's last output was lost when its guest powered off

**Found by** a tester of the clients.

**How it showed.** What a guest printed just before `poweroff` did not reach a reader whose packets were held up at that moment.

**Cause.** The supervisor's loop ended with QEMU. It did not read the pipe again, or send what the client had not acknowledged.

**Fix.** The supervisor goes on serving until each reader has acknowledged all the output, and only then reports the power-off. It gives up after 5 s, or at a pause. A reader that is still behind then gets a reset at the next boot or after five minutes, and never a clean end.

**Cost.** A power-off is reported a round trip later, and 5 s later if a console's client is out of touch.

**Test.** `TestAConsolesReaderGetsAllThatAGuestSaidBeforeItPoweredOff`.
A first form of it stopped `connect` in place of cutting its path, and passed without the fix.
