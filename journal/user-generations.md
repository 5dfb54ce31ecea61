# Telling users of one name apart

**The problem.** An operator types only a name. "Erase sam's desktop, and create one for sam" replaces a desktop or welcomes a newcomer, and nothing in the commands says which. [Users' records](user-records.md) chose the first, and so [let a leaver in](bugs/leaver-token-opens-namesake.md).

| Option | Why, or why not |
|---|---|
| Refuse the creation while the name has live tokens | It stops scripts that replace a desktop and then issue a token, and cannot decide while a site is silent |
| Remove the former user at that moment | A wrong guess would revoke tokens for good, and lose whose the deleted desktops were |
| A random ID for each user | Two desktops of one new user, created at once from a sheet, would get two IDs |
| **A generation: one above any that the name has left behind** | Calls that cross agree, nothing is destroyed, and `--same-user` undoes a wrong guess |

A desktop and each recorded token carry the generation. Data from before has generation 0, and a new user starts at 1. A user with a live token [lasts through their site's outage](bugs/outage-makes-user-a-newcomer.md). While a site is silent, or once one has been lost, a new generation is the date in seconds, so that it is none which that site knew. Calls that cross may then disagree, and a later restore give one of the user's desktops to nobody.

`token issue` and `token revoke` still go by the name, since the desktops in use under one name are one person's. A restore or a recovery keeps that so, by giving the former user's desktop to nobody. It cannot while the newcomer's site is silent. The desktop then takes none of their tokens, but the next token of that name opens both.

The ages and sweeps of tokens stay. Raising the generation at each revocation could replace them, but nodes of version 4 need them throughout an upgrade.
