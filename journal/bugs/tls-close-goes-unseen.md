# A close over TLS went unseen, and its pipeline overwrote a later write

**Found by** a model tester, with redis-py's asyncio client.

**How it showed.** The client gave up a pipeline of 1,500 `SET`s, and set its last key on another connection to the same gateway. The pipeline then overwrote that, with no fault.

**Cause.** asyncio closes by TLS's alert, and keeps the socket until the other side answers. The gateway asked only the kernel for closes. Even once it had read the alert, it went on with the commands before it.

**Fix** (`gateway/alerts.go`).

- The end of input through TLS counts at once, as one from the kernel does. It may be a [half-close](half-close-drops-writes.md): to take it for a close dropped 27 of 40 `SET`s that were followed by one (`tls_end_of_input_drops_writes`).
- Input that ends in a record of an alert's type or size makes its connection blind until it has been read. A look peeks at the kernel's bytes for that. A command that ends in a record of two bytes only waits a moment.
- A probe shows nothing until the input from before it has been deciphered, since such a socket sends no reset.
- A look waits for the reads through TLS that are under way, which may have taken the alert out of the kernel.

To make every connection with unread records blind would have needed no guess at sizes. But shared connections would be blind most of the time, and their hot keys would take turns.

**What is left.** An alert that is padded, until it has been read. And one behind more input than the gateway reads ahead, which is 4 MiB, if its client neither resets the connection nor ends it.

**Cost.** With TLS, a look asks the kernel about each busy connection that has new input.

**Test.** `TestAWriteDoesNotFollowALaterOneAfterAnAlertHasClosedItsConnection`, `TestAnAlertIsToldFromACommandByItsFraming`, `TestARecordThatLooksLikeAnAlertClosesNothing` and `tls_close_goes_unseen`.
