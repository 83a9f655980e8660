# Three short pauses of a gateway stopped its workers for 74 s

**Found by** a model tester, on real processes. Release 0.10 does the same to a patient key.

**How it showed.** The gateway stood still for 3.5 s at 0, 7 and 20 s. A worker's `BRPOP` went on 74 s after the last.

**Cause.** A pause may swallow a close, and a later one its resend. The gateway took each later pause to have swallowed a resend at its very end, though that resend was due seconds before. So the third pause still counted as a part of the first.

**Fix.** It keeps the time by which the resend is due, and doubles from that (`conn/pauses.go`).
My first bound missed that one pause can swallow two resends. A test that plays a kernel's resends through 100,000 random series of pauses found that at once.

**What is left.** Pauses that follow each other closely still add up, to four minutes at most. A pause of the process alone loses no close, since the kernel takes it. The kernel's stamps on packets could tell such a pause from one of the machine. That was not built.

**Test.** `TestShortPausesDoNotAddUpToMinutes`, `TestACloseThatPausesHaveSwallowedComesBeforeTheGatewayTrustsItsClient` and `short_pauses_add_up_to_minutes`.
