# The week's lease and the rules for orders, as a user meets them

Somebody who wrote neither followed the manual on real daemons, each with its own network, boot ID and boot clock. Sites had three nodes and were 30 ms apart.
The guests were stand-ins. Most desktops had a user on the LAN, and a client that wrote and read back ten times a second. Each row is one run on busy cores, so its times are rough.

## What broke

**Two true words ran a desktop twice.** Site a lost its WAN and its power. An admin at b declared it lost with `--switched-off`, and recovered a desktop. The power came back, and the WAN did not.
The alarm at a said "if no backup was put back here, run `site recover a --not-restored`", and the manual that this "loses nothing if your word is true". A helpdesk did so, and both copies answered until the first contact.

That order also waives the lease, which the guarantees' assumptions allow. But nobody at a was asked about it. With a node off, the plan did not even mention it, and said that nothing could be lost.
Nothing at a can know of the loss. So either the word covers it, or every desktop that has a standby waits for the WAN after a power cut. The word now covers it, in the alarms, the plans and the manual. The behaviour is the same.

The waiver has no end, so by the code it defeats waiting for the lease too, where the other side has given no word at all. Ending it a lease after the last contact would close that, but needs a clock that outlasts a power cut. [Both have since been closed](waivers.md), without such a clock.

**A wait was offered that could never end.** Of four sites, a was declared lost without the word, and then b with it. The refusal said to wait "up to 7d8h".
With a lease of 80 s, the two sites that were left paused after 77 s, and only then said that no wait would do. The refusal now says so at once.

**[All three daemons of a site that is cut off could not restart together.](bugs/restarted-daemons-lose-site-lease.md)** That has since been fixed.

A plan that was refused came as one line with its list marks in it, and now has none.

## What held

| Tried | Result |
|---|---|
| A cut of one site of two, three and four | Users on its LAN stayed connected and signed in. A desktop was stopped and started, and a token was issued |
| A node lost in a cut | Its desktop failed over after 33 s, with every write. The other desktop did not wait |
| A move asked for in a cut, and a link that then flapped eight times | It went on by itself, with a freeze of 87 ms and every write. The desktop that stayed never waited over half a second |
| Daemons restarted one by one, and two killed at once | The lease was kept |
| A cut while one node of the site was upgraded from 7abad894, with the other sites done | The upgrade went on in the cut. Nobody was kept out in the 110 s that followed, and the others recovered nothing |
| A site added in a cut, and the silent one declared lost | The new site recovered nothing. A move to it waited, for a desktop with a standby at the silent site |
| Two against two, then one site off, and the daemons of another killed in turn | Nothing was recovered, and both sides ran on |
| Two of three off and recovered, then on again and cut off from the third | They booted nothing, and ended at the first contact |
| `--as`, and the site's return | Neither's token opened the other, and the original had every write |
| `--as` of an imported disk, whose original was then discarded | The copy moved, and its export was the imported file |
| A living site declared lost, with the word and without | Its daemons and guests had ended within 2 s of the contact. `node export` gave the last acknowledged write from each replica |
| The runbook, with `--plan` from another machine | As written. The ID of another plan was refused |
| `--same-user` and `--new-user` in `import` and `bulk-create`, with several rows for a user | No token opened the other person's desktop, after the site's return either. A sheet's rows at the silent site removed nobody |
| Revocations on each side of a cut, and `--here-only` | As written. A token that was issued afterwards was spared |
| An operator's `connect`, `disk serve`, `export` and `--as` | Each left an event on the desktop |
| `image stack` of a private layer: at home, after a move, once deleted, and a copy's | Refused |

## Left as it is

- `--new-user` removes the last user before the desktop is made, so they stay removed if that then fails. Their desktops at the silent site go on showing the name, which the manual now says.
- `disk serve` waits 8 to 12 s when a cut takes the node that it passes through, even if its desktop is at a healthy site. It passes through one if its client file does not list the host.
- A desktop that is discarded by name needs no plan, even if it has a checkpoint, since the command names what it gives up.

A virtual machine's copy and its outward network were not tried here.
