# A tab that was elsewhere stayed signed in

Ann signs in, and takes that tab to another address. She opens the page in a second tab, and chooses **Sign out**. The next person at the computer presses Back in the first tab, and has her desktops.

**Cause.** A tab keeps its token in `sessionStorage`, and signing out told the other tabs by a `BroadcastChannel`. Only a page that is loaded hears that, but the storage lasts through navigation, and a browser restores it with a closed or unloaded tab.

**Fix.** Each sign-out writes a new mark to `localStorage`, and a tab notes the mark beside its token. One whose mark differs when it loads forgets the token.
`TestThePageSignsInOnlyWhomItShould` fails without this. It covers a tab at another address. A closed tab that is reopened was not tried.

The link itself stays in the browser's history, which no page can clear, and the manual says so.
