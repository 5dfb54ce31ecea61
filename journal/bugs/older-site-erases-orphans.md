# A create at a site of an older release erased last copies

**Found by** the review of cf2d4c0.

**How it showed.** A site on 5ede9da took a create with a lost desktop's name, and the site that held its standby erased it.

**Cause.** Only the node that took the create looked for a standby, and that release did not. The holder then deleted its copy on hearing of another ID.

**Fix.** Nodes of 5ede9da are now refused. A site on cf2d4c0 looks for the standby itself, which the case confirms when it is run with that release. If it has missed the loss and takes the name all the same, the holder sets the copy aside as a namesake's (D7).

**Cost.** In that last case the operator exports the copy and imports it under another name.

**Test.** `TestAnOrphanWhoseNameIsTakenIsKept`.
