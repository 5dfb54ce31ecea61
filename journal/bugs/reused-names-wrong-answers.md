# Wrong answers about names that had been reused

**Found by** a tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| `token bulk-issue` passed a user whose only desktop was a leaver's, and then failed half way | The list of desktops does not show who has been succeeded | The check asks the sites for a plan, if a desktop has lapsed |
| `assign --same-user` mended only the first of two new desktops | Only that one knew the earlier generation | A later one copies it while the user has no token. The command then has the tokens open the user's other desktops |
| A second `user remove` exited with 3 | It looked only for tokens and desktops | A name that has had a generation is known. A name that is not known is no longer given one |
| `bulk-issue` said that no new token opens a silent site's desktops | The message was out of date | It says when they will |
| `create --same-user` gave no token and no notice, after a supposed newcomer's desktop was erased | The flag means the last user, who was that newcomer | It gives a notice. To go further back would be [same-user-means-leaver](same-user-means-leaver.md) |

**Cost.** One call for each user with a lapsed desktop, and one for each token after `assign --same-user`.

**Test.** `TestTheAnswersAboutANameThatHasBeenReused` and `TestALateRemovalSaysThatItIsNotDone`. The two messages have none.
