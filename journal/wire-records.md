# Messages that can grow, in fewer bytes

## The problem

The first release wrote each message as bare varints. One more field made the frame malformed and closed the connection, and every
version number was tested for equality. On a spot fleet mixed versions are the normal state. The same format was also wasteful: a
13-byte `ReadIndex` travelled behind 53 bytes of frame, 32 of them ids that never change on a connection.

## Options

Sizes are counted from the encodings, for a `ReadIndex` with seven small numbers. Only the last was built.

| Encoding | Bytes for the message | Why not |
|---|--:|---|
| As it was, behind a length | 13 | Trailing fields can be skipped, but each one added costs a byte in every message for ever. The length must be patched in afterwards |
| A tag on each field, as in Protocol Buffers | 15 | Half of it is tags |
| CBOR, as for control messages | 15 | The same, and reflection on every request's path |
| A bitmap of the fields that are not zero | 9 | Chosen |

The bitmap needs no length: all numbers are varints, so a reader skips the unknown ones by counting bits. Byte strings are counted in
its two lowest bits, which limits a record to three. A fourth would go in a nested record.

## The header

Sending the header once, in the handshake, was the obvious way. But it is not constant: `To` is zero until a seed has answered, and
`Cluster` until a node has joined. So each frame carries its header XORed with the last one, and the clock as a difference. Unchanged
fields are zero, and vanish by the same rule as any other. No case is special, and a frame that must stand alone is just the first
frame of a new stream.

The price is that a frame cannot be dropped once it is encoded. The transport decides on drops first.

That `ReadIndex` now takes 16 bytes with its frame and checksum, or 17 if the clock has moved, where it took 65.

## Left

- The four-byte checksum is redundant under TLS.
- Deadlines and start times are whole milliseconds since 1970, six bytes each. As differences from the header's clock they would take two.
- There is only one version so far, so nothing reads the agreed one.
