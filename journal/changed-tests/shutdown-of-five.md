# A shutdown of five machines

`TestACellReturnsFromAShutdownAndAReboot` required a cell of five to do without one machine after `SIGTERM` and a reboot, as does `clean_stop_then_loss.py`. `five_stop_then_zone.py` requires it to do without two if none has rebooted.
[No protocol passes both](../bugs/clean-stop-then-loss.md). The second held in release 0.8, and holds after a crash, so the product now meets that one.

This is looser. The two cases moved unchanged to `TestOpenBugFourOfFiveWaitAfterAShutdownAndAReboot`, and `clean_stop_then_loss` took the other's place on `open.txt`.
The first test gained those cases with six machines, and four cases in which all five return.
