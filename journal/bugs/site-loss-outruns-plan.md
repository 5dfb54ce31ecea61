# `declare-lost --yes` gave up a desktop that its plan had not listed

**Found by** a tester's checker, under load.

**How it showed.** The plan was read while a site was down. The site came back, got a desktop, and failed again. `--yes` exited with 0.

**Cause.** The plan's only risk was the site. Its desktops were fetched after the order had been carried out.

**Fix.** They are fetched first. Each is a risk, and having no checkpoint is another.

**Cost.** `--yes` asks the other sites for the list twice.

**Test.** `TestDeclareLostGivesUpNoDesktopThatItsPlanDidNotList`.
