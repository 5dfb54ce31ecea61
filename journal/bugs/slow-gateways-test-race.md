# `TestAClientStaysWhenEveryGatewayIsSlow` failed now and then

**Found by** CI. It failed 36 of 240 runs on a busy machine.

**Cause.** The test was wrong. It made the path fast once the byte had arrived, and before its acknowledgement was back. A handshake that was repeated in between won fairly. The client now also tries the gateways of the desktop's site, which makes that likelier.

**Fix.** The path stays slow until the client has heard from the desktop. The delay and the assertions are as before. It then passed 303 of 303 runs.
