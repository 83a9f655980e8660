# A chain that was cut short replaced the good certificate

**Found by** a model tester, on real processes, on the way to 0.9. Release 0.8 does the same.

**How it showed.** A renewal kept the key, and its file ended in half of the intermediate. It was taken, and no new client could verify the port.

**Cause.** `crypto/tls` passes over whatever follows the last whole PEM block.

**Fix.** A reload refuses a file that ends in part of a block. A start still takes it, as 0.8 did, since it has no other. A cut exactly between two blocks cannot be told from a shorter chain.

**Cost.** None.

**Test.** `TestAChainThatIsCutShortLeavesTheLastCertificate`, which failed before, and `cut_chain_replaces_the_certificate.py`.
