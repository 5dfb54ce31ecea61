# Telling users of one name apart

**The problem.** An operator types only a name. "Erase sam's desktop, and create one for sam" replaces a desktop or welcomes a newcomer, and nothing in the commands says which. [Users' records](user-records.md) chose the first, and so [let a leaver in](bugs/leaver-token-opens-namesake.md).

| Option | Why, or why not |
|---|---|
| Refuse the creation while the name has live tokens | It stops scripts that replace a desktop and then issue a token, and cannot decide while a site is silent |
| Remove the former user at that moment | A wrong guess would revoke tokens for good, and lose whose the deleted desktops were |
| A random ID for each user | Two desktops of one new user, created at once from a sheet, would get two IDs |
| A generation, inferred from the desktops and tokens that the name has left behind | Tried first. Each caller weighed other traces, and testers found nine holes |
| **A generation that the ledgers record** | Calls that cross agree, nothing is destroyed, and no trace expires or is erased |

## The rule

A desktop keeps the name for its user from the order that gives it to them until it is deleted or taken away, or they are removed. While any does, the name means that user. Otherwise it means a newcomer, unless the operator asks for its last user, by `--same-user` or by giving them back their own desktop.

It rests on two facts, which `Handover` takes to a desktop's registrars and standbys: whether the desktop keeps the name, and its generation. Each site holds the latest generation of a name for good. A removal begins the next.

A restore is not such an order, since it may be for a leaver's files. A new token is one, but its holder may be someone else. So it begins a generation of the same person, who keeps their desktops and leaves their old tokens behind. A generation's thousands name the person.

While a site is silent, or once one has been lost, a newcomer's number is the date in seconds, so that it is none which that site knew. Calls that cross may then disagree. All desktops that keep a name still count as one person's, but a later restore can give one of them to nobody.

Data from before has generation 0 for all users of a name. Only their desktops' lists tell such tokens apart.

## What it cannot know

Whether a desktop at a silent or lost site still keeps the name. The first answer was to take it that it did, since refusing would stop operators just when they need to lend desktops. That guess needed a second to undo it after a cut, a third for a guess that rested on a lost site, and a fourth for a lost desktop whose replacement had gone. Each left a hole: [one](bugs/split-delete-keeps-leavers-token.md), [two](bugs/guess-outlives-lost-site.md), [three](bugs/lost-desktop-keeps-leavers-name.md).

Now the order is refused, and the operator adds `--same-user` or `--new-user`. That costs one flag during an outage.

| `--new-user` as | Why, or why not |
|---|---|
| A new generation and nothing else | The desktop behind the cut may be alive. All that keep a name count as one person's, so the two would share tokens once it was back |
| A field of the order, for which the node removes the last user | Other sites take a revocation only with the operator's own signature of it |
| **A removal, which the command gives first** | It is what the operator has said, and every site already knows how to hear of one late |

A desktop whose site, registrars and standbys are all silent is unknown, so its user is taken for a newcomer, who gets no token.

Guesses that version 5 has left are never confirmed. The code that confirmed them was the cause of one of the holes, and a denial costs only a command.

After `desktop assign --same-user` has undone a wrong guess, the user's deleted desktops are restored as nobody's, with a notice.

## The test

`TestPeopleOfOneNameShareNothingAndLoseNothing` gives four real ledgers 40 random orders, with one site silent at a time, and compares each desktop with a model of the manual. `-stories 3000` passed. It failed a draft that kept a person's first generation only in their desktops.

The ages and sweeps of tokens stay. Raising the generation at each revocation could replace them, but nodes of version 4 need them throughout an upgrade.
