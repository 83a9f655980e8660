package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
)

// A datagram is its connection's id, a count, and a frame sealed with AES-GCM. Both ends derive the id and
// the key from the connection's TLS session, so nothing is negotiated, and both end with the connection.
// The nonce is the direction and the count. A count that does not rise is refused, so none can be replayed.

const (
	// envelopeLabel is the version of this layout: a later one takes another label, and so other ids.
	envelopeLabel = "EXPERIMENTAL spotkv datagrams 2"

	idBytes, countBytes, keyBytes, tagBytes = 8, 8, 32, 16
	envelopeBytes                           = idBytes + countBytes + tagBytes
)

type envelopeID [idBytes]byte

// envelope seals and opens one connection's datagrams. It is for one goroutine at a time.
type envelope struct {
	id             envelopeID
	aead           cipher.AEAD
	dialled        bool
	sent, received uint64
	nonce          [12]byte
}

func newEnvelope(stream net.Conn, dialled bool) (*envelope, error) {
	material, err := keyMaterial(stream, dialled)
	if err != nil {
		return nil, fmt.Errorf("derive a key for datagrams: %w", err)
	}
	block, err := aes.NewCipher(material[idBytes:][:keyBytes])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	return &envelope{id: envelopeID(material), aead: aead, dialled: dialled}, err
}

func keyMaterial(stream net.Conn, dialled bool) ([]byte, error) {
	if secured, ok := stream.(*tls.Conn); ok {
		state := secured.ConnectionState()
		return state.ExportKeyingMaterial(envelopeLabel, nil, idBytes+keyBytes)
	}
	// Without a secret both ends are on loopback. This only tells their connections apart.
	from, to := stream.LocalAddr(), stream.RemoteAddr()
	if !dialled {
		from, to = to, from
	}
	sum := sha512.Sum512(fmt.Append(nil, envelopeLabel, from, to))
	return sum[:], nil
}

// idOf returns zero for what is too short to be a datagram.
func idOf(datagram []byte) envelopeID {
	if len(datagram) < envelopeBytes {
		return envelopeID{}
	}
	return envelopeID(datagram)
}

func (e *envelope) nonceFor(byDialler bool, count uint64) []byte {
	if e.nonce[0] = 0; byDialler {
		e.nonce[0] = 1
	}
	binary.BigEndian.PutUint64(e.nonce[len(e.nonce)-countBytes:], count)
	return e.nonce[:]
}

func (e *envelope) seal(dst, frame []byte) []byte {
	e.sent++
	dst = binary.BigEndian.AppendUint64(append(dst, e.id[:]...), e.sent)
	return e.aead.Seal(dst, e.nonceFor(e.dialled, e.sent), frame, nil)
}

// open returns the frame of a datagram with the envelope's id, which it overwrites.
func (e *envelope) open(datagram []byte) (frame []byte, ok bool) {
	count, sealed := binary.BigEndian.Uint64(datagram[idBytes:]), datagram[idBytes+countBytes:]
	if count <= e.received {
		return nil, false
	}
	frame, err := e.aead.Open(sealed[:0], e.nonceFor(!e.dialled, count), sealed, nil)
	if err != nil {
		return nil, false
	}
	e.received = count
	return frame, true
}
