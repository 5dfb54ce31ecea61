# An input method's draft stayed in the notes

**Found by** the review of cf2d4c0.

**How it showed.** A tab was composing when another tab typed. After the commit, the notes had both the draft and the committed text.

**Cause.** The page wrote the other tab's edit into the text area, which makes the browser end the composition and keep its draft as text.

**Fix.** While a draft is open the page neither sends it nor touches the area. At the commit it shows the edits that came meanwhile, and sends the composed text on top. If those edits span the draft's place, the user chooses between the two texts.

**Cost.** Other tabs do not see a draft, and it is not saved until it is committed.

**Test.** `TestTheNotesPageThroughOutages/takes_composed_text_once_while_another_tab_types`.
