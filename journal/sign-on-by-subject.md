# Single sign-on by subject

The work is not in the tree. It is [a series of six commits](../experiments/variants/sign-on.patch) that applies to `bf041814`, and CI has never run it:

```sh
git am experiments/variants/sign-on.patch
```

It has its own page of the manual, docs/sign-in.md. It adds about 2,300 lines of source and 800 of tests, besides generated code.

## The problem

[The first sign-on](single-sign-on.md) was taken out for two faults.

1. **It matched the provider's mail address to a desktop's user.** Whoever got a leaver's address got their desktop, and a sign-in knew nothing of [generations](user-generations.md), lapses or endorsements.
2. **Sign out cleared only the browser's storage.** The provider's session lived on, so the next person pressed the button and had the desktop, two times of two. The cluster still took the old key too.

Three of its ideas were sound, and stay: the ID token's nonce certifies the client's key, the provider's settings are a signed entry of the roster, and a sign-in ages only while the node can reach the provider.

## Who a person is

These options were weighed by reading. Only the last was built.

| Option | Why, or why not |
|---|---|
| The first sign-in of a name binds its subject | A name still decides once. If a leaver never signed in, their successor gets the desktop |
| The subject is the user's name | Operators would type opaque IDs, and no existing user could keep a desktop |
| A table of subjects in the roster | It needs a signer for each of 12,000 users and grows for good. The roster does not know generations |
| A subject in `Tenancy` | Handovers, records, checkpoints, late sites and restores would each need a rule for it, as tokens did, and a node could invent one |
| **The subject is a token** | Chosen |

A *binding* is an ordinary token whose ID is a hash of the issuer and the subject, and then an expiry. It has no secret. `sso bind` issues it by `IssueToken`, so an admin endorses it.
It belongs to one generation, opens that person's later desktops, and ends by revocations, sweeps and removals. None of that code changed.
The same hash with the greatest expiry stands for whichever binding the account has, so the search for a token's desktops also finds an account's.

A desktop lists a *sign-in* under its binding, with the times of its password and of its last confirmation. `Access.Principal` turns a sign-in into its binding wherever a token's standing is asked, so it also waits after a restore and under the site lease.
The first draft had a list of sign-ins beside the tokens, which would have taken `ledger.Desktop` past its ceiling. Inside the token they go wherever that goes, and an endorsement does not cover them. So `listAll` strips them, or another site could invent one.

The costs are that a binding lasts a year, that `token revoke` unbinds the user until an admin binds them again, and that an admin must know subjects. Someone with no desktop is told theirs. `--subject-claim oid` is for providers whose `sub` differs for each application, and any other claim is refused.

## Signing out

| Option | Why, or why not |
|---|---|
| Send the browser to the provider's own sign-out | It fails while the provider is away, some providers first ask, and a tab that is only closed is not covered |
| Send `prompt=login` after a sign-out | The flag would be in storage that the next person may not have, and a closed tab is again not covered |
| Always send it | The next person can take it out of the address, and a provider may ignore it |
| **Always send it, and check** | Chosen |

Nodes refuse an ID token whose `auth_time` is over five minutes before its `iat`. Within those minutes a desktop refuses a second key with the same `auth_time`. Both compare only the provider's own times. The price is a password for each tab, or for each 16 hours of commands.

Signing out erases the key, marks it as ended at each desktop, and revokes the refresh token. It does not use a site's revocations, which other sites believe only with an operator's signature.

The browser's test found one bug. After a reload the page had a new desktop list the sign-in, but did not store that desktop's name, so **Sign out** missed it. Every search for desktops now goes through a call that stores them.

## What was left out

**Operators.** The old code gave them roles by groups. But sites now believe an endorsement or a revocation only from a key that the roster lists, and a sign-in's is not. Their orders would have held at some sites only. They keep their client files, and claims for names and groups are gone.

**Users' IDs, and the deletion of tokens' ages and sweeps.** Sign-on needs neither. A name and a generation already are an ID, and a binding rides on them. The deletion may still pay by itself, but it changes what happens to a token that is issued behind a cut, and a sweep can come from a site of 7abad894. If it is done, sign-on needs no change.

## What is tested

All ran on two cores at idle priority, against `ssotest`. That is a mock provider with sessions in cookies, PKCE and refresh tokens that work once. The product uses go-oidc and x/oauth2.

| Test | It shows | Passed |
|---|---|---|
| `TestASignInIsOnePersonsAndEndsWhenTheySignOut` | A matching address opens nothing. A connection lasts through a move. Signing out cuts it and ends a copied key. An address without `prompt` is refused. A leaver and a namesake share nothing | 11 of 11 |
| `TestPeopleWorkOnWithoutTheProviderAndTheWANButNotOnceItHasRemovedThem` | Work goes on without the provider, through a host's restart, the silence of both other sites and a move. Someone who is removed is shut out, even with a client that never gives up | 11 of 11 |
| `TestThePageAsksTheNextPersonForAPassword` | In Chromium: signing in, a reload without the provider, and signing out | 11 of 11 |
| The new unit tests of `ledger` and `sso` | The rules above. Each of four rules of the ledger was taken out, and a test failed | 600 runs, and 100 with `-race` |

Ten of each eleven ran before the last rebase. The simulation's tests, six existing tests of tokens and the page on real nodes, the linter on the changed packages, `tsc`, and the builds for Windows and macOS pass too.
One existing test changed: `TestAUserMayCallOnlyTheseProcedures` now lists `SignIn` and `SignOut`.

## What is left

1. **Give it the next protocol version, if version 6 has been released without it.** It is gated on 6, by `ledger.SignInsSince` and by `Upgraded` in api/parts.go. A node that lacks it knows neither commands 248 and 249, nor `Token.Logins`, nor the roster's fact 11.
2. **Try a real provider.** The mock shares the code's reading of the standard. One that gives no `auth_time`, or no ID token at a refresh, is refused with a clear error.
3. **Have it read by somebody else,** and give the simulation a script. No test signs in across a real restore, a late sweep or a lost site's recovery. Those rest on the binding's being a token, and on one unit test.
4. Nothing has been timed. `sso bulk-bind` asks every site three times or so for each user, where `token bulk-issue` asks once for all.
5. Untested are Firefox, Wine, `sso off`, the renewal of a binding by `sso bind`, and the sign-in that `connect` begins by itself on port 8465.
6. Nobody can begin a sign-in while their browser cannot reach the provider, so an outage of over 16 hours needs tokens.
7. A tab that is closed without **Sign out**, or that misses another tab's, ends nothing at the cluster. A copy of its storage works until the sign-in expires, and a browser that reopens a closed tab has one.
