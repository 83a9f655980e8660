# The older release's backup after an upgrade

`test/upgrade` required that the older program could back up a cluster whose format had risen. It never looked into that backup, which [could lack data](../bugs/old-program-backs-up.md). The nodes now refuse it.

The test now requires the older program's backup while the fleet is mixed, and the newer one's both then and afterwards. Afterwards the older one must be told why it is refused, and leave no manifest.
