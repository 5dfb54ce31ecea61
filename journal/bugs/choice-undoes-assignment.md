# Choosing a twin undid an assignment of the other

**Found by** [following the runbook](../restores-by-the-runbook.md) on real daemons. **Fixed.**

**How it showed.** Every site was restored, and a desktop was then given from ann to bob. One site was restored again, to a time when it had that desktop, and an operator chose its copy.
The desktop was ann's again, and her old token opened it. Nothing said so. Erasing bob's copy did the same, and so did choosing a copy whose desktop had left for a lost site.

**Cause.** A restored ledger repeats a handover only for a desktop that has no twin, and the copy that went on took over nothing from the other.

**Fix.** A twin's answer says whom its copy admits: a name and a generation, or nobody if it is deleted or its user removed. The copy that goes on keeps its user only if that is the same.
Otherwise it goes to nobody, which is an event, and `desktop choose` says so. A held copy that replaces one at a lost site always does, since that site's last word may be unheard.
The rule is in `ledger/rival_users.go`. Only answers about twins carry more, so other runs send what they sent before.

A site may assign its copy just before it hears of the twin, or behind a cut. So the chosen site's answer repeats the user that it has heard of, and the other gives way only if that is its present one.
The chosen site compares again whenever that word changes.

**What was not chosen.**

- Giving the chosen copy to bob would show him a disk that was never handed to him, and nothing orders the assignments of two histories.
- Ending the tokens at every choice needs no word from the twin, but shuts out a user who had both copies, which is the usual case. It also leaves the desktop ann's, so her next token would open it.
- Comparing revoked tokens is needless, since a review's answers carry revocations already. A test now shows that.

**Cost.** Choosing bob's copy takes it from bob too, until it is assigned again. Which copy is held says only which site restarted last, so neither is favoured.
The model has no users, so only the simulation and one test on real daemons check this rule.

**Tests.** `TestChoosingATwinLetsNoUserInWhoHadLostTheOther`, the others in its file, and `TestAnOperatorChoosesBetweenTheCopiesThatTwoRestoresHaveLeft`.
