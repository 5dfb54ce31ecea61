# The console showed as live what events had overtaken

**Found by** a tester in Chromium, at 7abad894.

| How it showed | Cause | Fix |
|---|---|---|
| After a power cut, desktops that waited for another site were not under "Need attention" | The filter had its own list of troubles | It takes every desktop whose row would give a reason. That reason now has the remedy |
| Somebody else moved a desktop to the site that an open Move dialog had chosen. The dialog showed another site, with the first one's forecast | The chosen option left the list, and options were patched by position | Options have keys, the chosen one stays, and the forecast is made again when the desktop's host changes |
| With two sites dead, the overview counted 8 desktops out of reach, and the list 6 | A desktop is listed only if a site that answers has heard of it | Both use one count, and the list says how many it cannot name |
| An open page of such a desktop offered "Move…", and a green "kept fresh" | Only its title heeded the error, and only once a call had failed | The whole page is old as soon as its site is silent. So are the rows of a list whose call has failed |
| The Cancel dialog outlived the move's arrival | It never looked again | It says how the move has ended, and offers only to close. Closing by itself would pass a click to whatever lay beneath |
| Drained nodes were offered unmarked | | They are marked |
| A site that fell silent left no event | It cannot record that itself | Every leader renews a lease with every site, so it knows. One site records `site.silent` and `site.answers`: the next by name that answers. If all did, a city would have 99 of each |

**Tests.** `TestTheConsoleShowsNothingAsLiveThatEventsHaveOvertaken`, `TestOneSiteRecordsThatAnotherIsSilent` and `TestAnOperatorBootsARestartedSitesDesktopsWhileAnotherIsOff`.
