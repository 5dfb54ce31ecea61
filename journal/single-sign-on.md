# Single sign-on with no central service

## The problem

A first use showed 12,000 token files to hand out each month, and a command for each leaver. Sign-in had to keep three things:
a site that is cut off goes on, the cluster's key may be on no node, and no node gets a credential.

## Who vouches for the key

| Option | Why not |
|---|---|
| A node is the OpenID client, and sets a cookie | It holds everyone's refresh tokens, and hosts take its word |
| A signer turns an ID token into a short certificate | Everyone is shut out 15 minutes after the last signer is out of reach |
| The ID token is the bearer token | A credential at every node again |
| The ID token's nonce is the hash of the client's key | Chosen. Each node checks it alone, and none can use it |

A refreshed ID token need not have the nonce, so a client sends the first and the latest, which must have one subject.
Two do not fit in a datagram. So the desktop's site checks them and lists the key as an ordinary token, with the time of its confirmation.
Moves, revocations and restores then needed no new rule. By arithmetic, 500 users cost their site under two ledger entries a second.
Such a token must stay out of users' records, or the next desktop would inherit it without that time, for the rest of the day.
Operators have no ledger to be listed in, and send the pair with each call. That is why they cannot open a screen with a sign-in, and why one call ends when its pair is stale.

## Removal against outages

"Removed within 15 minutes" and "works through an outage" conflict, and a client cannot be believed about which holds.

| Rule | What is wrong with it |
|---|---|
| A fixed expiry | A quarter-hour's outage stops all work |
| No expiry while the last probe failed | An outage lets back in all who were removed that day, and its end cuts off everyone before they can renew |
| Expiry after 15 unbroken minutes of answers | A provider that misses one probe in 14 never removes anybody |
| A sign-in ages only while the provider answers | Chosen. A property test holds it to a plain count |

Our first version of the last rule had a shortcut for late probes that brought back the second rule's cut. We found that by reading.
A probe also posts to the token endpoint, since a CDN may serve the keys of a provider that is down. The keys are kept on disk, which go-oidc's own key set does not do.

A host drops a lapsed sign-in's packets without refusing it. A refusal would end `connect` on a laptop that has just woken, before it can renew.
Providers end a sign-in whose refresh token is used twice. So commands share a file under a lock, and a duplicated tab gives up its copy.

## Testing

conda-forge has no Dex. The npm package `oidc-provider` starts in a second, and version 8 runs on Node 20. `TestSingleSignOn` drives it with Chromium and a recheck of 6 s.
Go's Windows programs do not start under Debian's Wine 8, which lacks `ProcessPrng`. The test links a library that forwards it to the older name, with the host's own `ld`.
FreeRDP against xrdp failed with a MAC error, which looked like damage in transit. It had fallen back from TLS to RDP's own cipher. With TLS, 644 characters arrived once each through three moves.
