package snapshot

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestASenderAnswersInTheNewestVersionThatBothSpeak(t *testing.T) {
	defer func(was wire.Versions) { spoken = was }(spoken)
	for name, c := range map[string]struct {
		sender  wire.Versions
		request any
		// agreed is zero for a refusal.
		agreed uint8
	}{
		"a receiver that names none": {wire.Versions{Oldest: 2, Newest: 3}, wire.SnapshotRequest{}, 2},
		"an older receiver":          {wire.Versions{Oldest: 3, Newest: 5}, request{Versions: wire.Versions{Oldest: 2, Newest: 4}}, 4},
		"a later receiver":           {wire.Versions{Oldest: 2, Newest: 3}, request{Versions: wire.Versions{Oldest: 2, Newest: 9}}, 3},
		"too old a receiver":         {wire.Versions{Oldest: 3, Newest: 4}, wire.SnapshotRequest{}, 0},
		"too late a receiver":        {wire.Versions{Oldest: 3, Newest: 4}, request{Versions: wire.Versions{Oldest: 5, Newest: 6}}, 0},
	} {
		spoken = c.sender
		sender := New(options(0))
		near, far := net.Pipe()
		go sender.Serve(far)
		receiver := newConn(near)
		receiver.version = 2
		if err := receiver.send(message{kind: kindRequest, body: codec.Marshal(c.request)}); err != nil {
			t.Fatal(err)
		}
		answer := make([]byte, 1000)
		n, err := io.ReadAtLeast(near, answer, headerBytes)
		switch version, k := answer[0], kind(answer[1]); {
		case err != nil:
			t.Errorf("%s: %v", name, err)
		case c.agreed != 0 && (version != c.agreed || k != kindEnd):
			t.Errorf("%s: a message of kind %d in version %d", name, k, version)
		case c.agreed == 0 && (k != kindRefusal || !strings.Contains(string(answer[:n]), "upgrade the older")):
			t.Errorf("%s: %q", name, answer[:n])
		}
		sender.Close()
	}
}
