# A snapshot at a silent site was taken for an unknown name

**Found by** a tester of release 6.

**How it showed.** With both of its sites silent, `snapshot rollback`, `snapshot delete` and an export exited with 3, and named no site.

**Cause.** The search for a snapshot was given the list, and not the sites that were missing from it.

**Fix.** It takes both, and answers "unavailable" with the sites' names unless all have answered.

**Cost.** A mistyped name waits for `--retry-for` while one of the desktop's sites is silent.

**Test.** `TestASnapshotIsUnknownOnlyIfNoSiteIsSilent`.
