# One site's restore erased desktops that nobody had deleted

**Found by** a tester of release 6.

**How it showed.** Desktops passed through north while east was silent, and north lost power. They moved to east, which was then restored from an older backup. When north came back, every site treated them as erased.

**Cause, fix and cost** are those of [restore-erases-moved-desktop](restore-erases-moved-desktop.md). A power cut keeps an unconfirmed notice as well as a backup does.

**Test.** `TestNewsThatARestoredSiteHasADesktopErasesNothing`.
