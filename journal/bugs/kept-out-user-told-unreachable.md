# A user who was kept out was told that the cluster could not be reached

**Found by** cutting a site off for longer than its lease, at 7abad894.

**How it showed.** `connect` said that the cluster had yet to say why, and 22 s later that it could not be reached. The site answered all along. The console showed the desktop as a green "running".

**Cause.** A site that cannot tell whether a token has been revoked gives no verdict on it, so the search for the desktop timed out like any other.

**Fix.** Its answer says that it keeps a listed token out, and a search that ends on such an answer fails with that reason. The error is still one that clients repeat, except for `connect`'s question why a desktop is silent. A token that the desktop does not list learns nothing new.
Such a desktop also has the reason as its trouble, and is among those that need attention.

**Test.** `TestAUserWhoIsKeptOutIsToldWhy`.
