# Which of two clipboards is the later

## The problem

A page can read the laptop's clipboard only during a paste, and never learns when the text was copied. It hears of a copy in the desktop a round trip late, or after an outage. So at Ctrl+V it must choose with neither time known, and [a wrong choice destroys what was just cut](bugs/page-paste-replaces-cut.md).

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Offer the laptop's text whenever the window gets the focus, as viewers do | The page cannot read it then without a permission, and an offer made blind replaces a picture that the desktop holds |
| Offer nothing after Ctrl+C or Ctrl+X | In a terminal Ctrl+C copies nothing, and the next paste would give the shell an old text. A cut from a menu is missed |
| Hold the paste in the page until the desktop has answered | Every later key must be held too, and it needs a new message that old supervisors do not answer |
| Let the desktop's relay decide | |

The page marks its offer with a spare bit. The relay holds that, and so the keys behind it, while the guest may still tell of a copy: 2 s after a key that usually copies, and otherwise 0.3 s. If the guest has a copy whose notice this viewer has not answered, the offer is dropped. A supervisor of release 6 ignores the bit.

For the page's part, every copy in the desktop replaces the laptop's clipboard, with nothing if it is a picture or too long. So a different text there is a later one, and no record of focus is needed.

## What is left

- If the browser refuses that write and the user then visits another window, either text may be the later. The page pastes the desktop's, says so, and takes the laptop's at the next paste.
- In one outage, a copy in the desktop wins over a later one on the laptop, which must be made again.
- A guest that takes longer than those waits to tell of a cut still loses it. The two times are guesses, and were not measured against real programs.
