# A late `image push` brought back a removed image

**Found by** the review of cf2d4c0.

**How it showed.** A push was held up on its way to one site. The image was removed everywhere, and the push then arrived.

**Cause.** The removal was recorded only at sites that had the name, so that site had no mark by which to refuse the push.

**Fix.** The removal goes to every site that the command covers.

**Cost.** One entry and one event at each site that lacked the name.

**Test.** `TestARemovalRefusesALatePushAndItsOwnRepeatSucceeds` on real nodes.
