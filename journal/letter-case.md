# Letter case in names

**Problem.** `invite Harbor/4` began a new site beside `harbor`. `desktop assign --user Ann` shut out `ann`. `desktop list --user Ann` printed an empty list and exited 0.

**Folding every name** was the obvious cure, and cannot be done. A name's registrars are chosen by its hash, which is part of the ledger's format, and a released cluster may hold
`alice` and `Alice` as two people, whose tokens must not begin to open each other's desktops. Allowing only lower case in new names would refuse the asset tags, such as `NL-1000`, that real staff lists have.

**Chosen.** Names stay exact, and a twin is refused where a name is made. Where one is looked up, an empty answer is checked for a twin.

The registrar could have refused twins, with no race, if it were also told of every desktop whose folded name hashes to it. That adds a second pair of registrars to each move, to name syncs and to the model,
for a check on which no promise rests. So the creating node asks every site for a second instead. That is one small call to each site for each desktop, which `bulk-create` skips, since it has just listed them all.

## How names are compared

These passages were taken from the manual for release 6.

That check asks the sites that answer within a second, so it can miss a name at a site that is cut off. It misses one that is made at the same moment only during an upgrade or a node's restart.
