# Guests had no DNS while the node's first name server was down

**Found by** a tester.

**Cause.** Every query went to the first server, and a guest knows only one address, so its retries did too.

**Fix.** The daemon asks each server in turn for each question: the next at once after a refusal or a SERVFAIL, and after a second of silence, while it goes on listening for the earlier ones. A silent server goes last for 30 s. Only turning to the next server for later queries was rejected, since each fault would then cost some guest a failed lookup. Asking all at once was rejected, since a second server may be a public one that does not know the site's names. `guest_dns` takes a list, and DHCP gives the node's search domains.

**Test.** outbound/names_test.go, and `TestALeaseThatCameWithTheImageIsRefused` for the domains.
