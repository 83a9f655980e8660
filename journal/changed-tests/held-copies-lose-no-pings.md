# Holding copies back also lost the pings beside them

Seed 7701684 at `a7edd031` failed with "a restart on an intact disk left a needed voter in doubt". No write was lost.

The story holds copies back by losing the orders to fetch. It lost each whole frame, and so the pings to the lone voter's two witnesses, which rode with the orders. The voter stopped 13 ms later.
It took both witnesses for suspect, and kept its mark, as it should beside witnesses that may be dying. The story then rebooted it, and demanded a resume that needs two witnesses that answer.

`holdCopies` now takes only the orders out of their frames. No check or limit has changed. The seed passes on its own commit with that.

**Second reading, by a model that did not write it.** The story meant to lose only orders, and its checks are the same. The seed does show a limit: a stop just after lost pings keeps its mark, so a reboot then counts as a power loss.
