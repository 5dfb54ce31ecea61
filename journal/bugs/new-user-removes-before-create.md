# `--new-user` removes the last user even if the desktop is then refused

**Open. Found by** [a trial of cuts](../cuts-tested.md).

**How it shows.** `desktop create --new-user` fails, and the name's last user stays removed, with their tokens.

**Cause.** The removal must come first, or the two would share tokens once a silent site was back.

**Tried.** Nothing. The flag says that the last user has left, so a repeat needs that removal too.

**Test.** None yet. It needs real nodes.
