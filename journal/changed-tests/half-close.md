# Tests that changed when a half-close came to be served

| Test | Was | Is |
|---|---|---|
| `TestNoWriteStartsUntilTheClientIsKnownToBeThere` | No write starts after a close | None starts after a reset, a close of old input, or a close when another connection has used the key. With new input and an unused key, the first write may be a half-closed client's |
| The sockets of `conn`'s simulation | A write failed once the close had arrived | It fails once the reset has, as on Linux |
