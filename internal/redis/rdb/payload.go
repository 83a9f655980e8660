package rdb

import "encoding/binary"

// DUMP's payload is an encoding's number, the value, a version and a checksum.
const footerLen = 2 + checksumLen

// StartPayload returns the start of a payload. Exactly that many members must follow,
// in the dialect Valkey.
func StartPayload(t Type, members int) []byte {
	return Valkey.appendCount([]byte{Valkey.number(t)}, t, members)
}

// FinishPayload completes one.
func FinishPayload(payload []byte) []byte {
	version := uint16(commonVersion)
	switch payload[0] {
	case typeStream3:
		version = streamVersion
	case typeValkeyTimedHash:
		version = valkeyVersion
	}
	payload = binary.LittleEndian.AppendUint16(payload, version)
	return binary.LittleEndian.AppendUint64(payload, checksum(0, payload))
}

// Payload is a value from DUMP that has passed its checksum.
type Payload struct{ d decoder }

// OpenPayload checks a payload. No string of over limit bytes will be read from it.
func OpenPayload(b []byte, limit int) (*Payload, error) {
	end := len(b) - footerLen
	if end < 0 || binary.LittleEndian.Uint64(b[end+2:]) != checksum(0, b[:end+2]) {
		return nil, ErrChecksum
	}
	p := &Payload{decoder{
		input:   input{buffer: b[:end], left: int64(end), limit: uint64(limit)},
		dialect: dialectOf(int(binary.LittleEndian.Uint16(b[end:]))),
	}}
	if !p.d.expect(p.d.byte()) || p.d.err != nil {
		return nil, ErrCorrupt
	}
	return p, nil
}

// Type is what the payload holds.
func (p *Payload) Type() Type { return p.d.Type }

// Meter has a function told of each compressed string's size before it is expanded. Its error ends all reading.
func (p *Payload) Meter(expanding func(size int) error) { p.d.expanding = expanding }

// Members is as a Reader's.
func (p *Payload) Members(visit func(Member) error) error {
	err := p.d.members(visit)
	if err == nil && p.d.left > 0 {
		return ErrCorrupt
	}
	return err
}
