# The last outside check of release 6

A model that wrote none of the product recorded what real clients sent and got back while nodes failed under load, and judged the record against [the list](promises-in-version-6.md).
It found [one wrong answer](bugs/wipe-without-quorum-understates-reboot.md), about the length of a stop.
