# One `CONFIG GET` stalled a gateway's other clients

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** Four patterns of 3.9 MB made others wait 6 to 7 s, and some of their writes were refused.

**Cause.** It matched patterns of any length within the connection's turn. Every other pattern that a turn matches is at most 256 bytes.

**Fix.** It takes at most 256 patterns of that length.

**Cost.** None.

**Test.** `TestConfigGetRefusesPatternsThatWouldStallTheGateway`, and `config_get_stalls_gateway.py`, in which others now waited at most 0.09 s.
