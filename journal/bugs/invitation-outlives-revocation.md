# A revoked admin could still add a node

**Found by** the review of cf2d4c0.

**How it showed.** A join token worked for up to a week after its maker's credential was revoked.

**Cause.** The token named the operator and not the credential, and nothing looked.

**Fix.** The token carries the credential's ID under its seal. The signer refuses it once that is revoked, and it expires no later than the credential.

**Cost.** Tokens that cf2d4c0 made are refused, since they name no credential.

**Test.** `TestAJoinTokenDiesWithTheCredentialThatMadeIt`, `TestAnOpenDiskAndAJoinTokenEndWithTheirCredential`.
