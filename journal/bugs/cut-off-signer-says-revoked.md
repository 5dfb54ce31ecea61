# A signer that was cut off said "revoked" of a credential that still worked

**Found by** a tester.

**How it showed.** `operator revoke` and `roster expel` exited with 0 although no other site had heard, and the credential or node went on working there.
The reverse showed too: `connect` with an admin's credential that a gateway or host had yet to hear of told its user to ask for a new token, and exited with 3.

**Cause.** Both took one node's roster for the cluster's. The commands answered as soon as the signer had the entry, and a node took a credential that it did not list for a bad one.

**Fix.** The signer asks the other nodes for their digests until most of each site have shown its own, which nodes of cf2d4c0 do too. After 4 s it names the other sites, and the command exits with 4, as `token revoke` does.
If the answer must pass through the node that is being expelled, the signer asks just before it signs, since that node exits on hearing.
A credential that is not listed lets nobody in, but ends no connection and drops no waiting input.

**Cost.** The commands take about 0.3 s longer, and 4 s if a site is silent. `roster readdress` and `node remove` do not wait: the first is for nodes that cannot be reached, and the second for one that is empty.

**Test.** `TestARevocationNamesTheSitesThatHaveNotHeard` and `TestAGatewayRefusesNoAdminWhoseCredentialItHasYetToHearOf`. Three older tests expected 0 while a site was away, and now expect 4.
