# A lease of a week

With [a lease of a minute](site-lease.md), one ordinary fault was an outage. A cut of 180 s kept a healthy site's users out for 124 s, and with two sites, switching one off stopped the other after 55 s.
Recovery is always an operator's order, so that lease guarded only against one who declares a living site lost, and every cut paid for it.

A site that serves for a time T through a cut makes an unfenced recovery wait for T. So the lease is now seven days, and recovery has two other ways: the word that the site is off, and a copy.

## What raising the setting would have broken

| What | With a week | Now |
|---|---|---|
| `--switched-off` only broke ties | Every recovery waited a week | It ends each site's wait, since leases die with their holders' memory |
| A site that missed that word | It held every recovery for a week | A request for a lease names the lost sites that may be on, and the grant says which are off. That takes up to 5 s |
| Renewal after a twelfth | Up to 14 hours of the week were gone when a cut began, and a silent site looked in touch for as long, so copies went to it | Every 5 s as before, or a twelfth of what was granted if that is less. An alarm comes after 30 s |
| A neighbour took 5% off a lease that it was passed | 8 hours for each hop, and rolling restarts compound it | Nothing is taken off. See below |
| The wait was in the leader's memory | A restart of the leader of any site began the week again | The ledger counts it down, every ten minutes: 1,060 entries in all |
| A new site waited out every old loss | It took no desktops for a week | [It lists whom it has granted a lease](bugs/new-site-refuses-moves.md) |
| `desktop recover` recorded its order and then waited | The order would have fired a week later | It waits first, for at most 70 s and the other sites' answers, and is otherwise refused with nothing recorded |

**The 5% was never needed.** What is left of a lease is its length less the sum of the times for which each node held it, each by its own clock. So it runs down at least as fast as the slowest clock, and the grantor waits 5% longer by its own.
`TestASiteWorksThroughAWeeksCut` restarts every daemon on each day, with clocks that differ by up to 4.6%.

**Telling the word by the poll** was my first plan. But a site polls only once its own leases have ended, and stops once it has fenced. So a site that learns of the loss later, as a restored one does, would never have been told.

## What else stopped in a long cut

- **A move failed after ten minutes** with nothing sent. It now waits while its node has heard from no other site for two minutes. I rejected waiting whenever the destination is silent, since a desktop is copied ahead nowhere else meanwhile. I rejected going by the lease, since with two sites a destination that has only lost its quorum grants none.
- **A user could not sign in.** The first run of the audit's long cut found it: a client file lists one node each of five other sites, and that node of the user's site was the one that was killed. Among 40 sites, most files list none. `connect` now remembers three nodes of the desktop's last site. A user who has never connected since the desktop came there needs a token that is issued at the site.

## The upgrade

A site of 7abad894 waits a minute for its own leases. I first took that to mean that no site could have a long lease until all had been upgraded. It does not: a lease lasts as long as its grantor says, and every recovery waits for each grantor's own answer, also in 7abad894.
So a site that holds long leases from most sites runs on, and an old site that would recover its desktops waits for those sites. `spec/sitelease.pml` has a grantor with a shorter lease, and a counterexample each for a holder that assumes its own length and for a site that waits out the others' leases by its own.

Two things did need a rule:

- A site in protocol version 4 answered with no length, and the holder assumed its own. That path has gone.
- A leader of 7abad894 honours the length in its ledger, but knows no word that ends the wait. One upgraded node that had led for a moment would have blocked recoveries for a week if the upgrade were then abandoned. So a ledger lengthens its leases beyond a minute only in version 6.

On real processes, with two sites of three upgraded, one of those was cut off and declared lost at the third with 7abad894's command. It wrote on for four minutes, and the third recovered nothing until an upgraded site was given the word. That command still promises a wait of 66 s.

A site that is put back on 7abad894 from old backups forgets the long leases. It can then recover too early, if every other site that is left has been put back too. That is now an assumption, since no code can guard it:

- The site that goes back has the released program and the bytes of its backup. It acts as it would have on the day of that backup, when a minute's wait was right.
- The holder may be cut off from before the site goes back, and then sees nothing of it.
- So the only guard is a lease that the old release would wait out, which is the minute. Asking for long leases from several sites moves the problem to a cluster that goes back as a whole, less one site, and does nothing for a cluster of two.

A holder could drop a long lease when the same site grants it a short one. That would cover a cut which begins after the two have met again, and not the other, so the changelog's advice would stay as it is. It would also need an order among the copies that neighbours share, where now the longest wins. It was not built.

## What it costs

- A token that is revoked behind a total cut works at that site for up to a week, and not a minute.
- Until a lost site is fenced, no desktop of any lost site is recovered, since it may have moved to that one. A cutover in doubt stays paused as long, and while it does its site answers no name sync.
- A false word now runs desktops twice at once, where the old lease would have stopped them in a minute. The old copies end at the first contact, with their disks left in place.
- A site whose own leases have ended polls the others every 2 s until theirs have.

## Playing a week

The scripts skip most of each day: every machine stands still while its clock goes on. `-whole-days` plays every second. One run of that was stopped after 45 minutes on busy cores, without a result.
On real processes, a move that was asked for in a cut of 11 minutes 40 s arrived 1.5 s after its end.

## The copy

| Option | Against |
|---|---|
| Give the standby's replicas the new name | It uses up the original's checkpoint, and needs new rules in the ledger |
| Create a stopped desktop, and write the checkpoint to its disk | A crash leaves half a disk that can be started |
| Make a private image of the checkpoint, as an import does of a file | Chosen. It needs no new command in the ledger, and an upload that fails is already erased. It reads the base image too, to find what differs |

- **It is a call of its own,** and no field of `RecoverDesktop`. A node of 7abad894 would have dropped the field, and recovered the original.
- **The lack of a network is in the guest's settings,** and not in the ledger's `Spec`. A site of 7abad894 would drop an unknown field of that, and let the guest out after a move. It refuses an unknown setting.
- **The copy has no user.** A token opens every desktop that its user is given later, so the old name would have brought the old tokens along. A user of the copy's name might be somebody else.
- **The new name needs its registrar,** which is the silent site for one name in as many as there are sites. That site may grant the same name meanwhile, so the command refuses it and suggests others.

The audit's long cut ran once at full length, on three shared cores: five minutes, a host killed after 100 s, and a minute of flapping. The three desktops of that host stopped for 5.1 s, with a `failover_after` of 3 s. No reply or disk request of the other four took over 500 ms.
An earlier run of one minute had two waits of 660 and 760 ms, at a moment when every desktop on two nodes slowed together. I took that for a compiler on the same cores, and did not confirm it.
The waiting move is that of a desktop with no user, since a link that goes down between READY and RELEASE holds a desktop until it is back (C4).
