package transport

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func deriveInto(t *testing.T, path, clusterFile string) string {
	text, err := GatewaySecret(clusterFile)
	if err == nil {
		err = WriteGatewaySecret(path, text)
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func lesserFile(t *testing.T, clusterFile string) string {
	return deriveInto(t, filepath.Join(t.TempDir(), "gateways"), clusterFile)
}

func (e *end) tell(to *end, c wire.Control) {
	e.Send(to.contact, &wire.Frame{Header: wire.Header{From: e.contact.ID, To: to.contact.ID}, Control: []wire.Control{c}})
}

// pingsThrough waits until a ping with a mark has reached the node.
func pingsThrough(t *testing.T, gateway, node *end, mark cluster.NodeID) {
	t.Helper()
	eventually(t, "a ping arrives", func() bool {
		gateway.tell(node, &wire.Ping{Suspect: mark})
		for len(node.frames) > 0 {
			if (<-node.frames).Control[0].(*wire.Ping).Suspect == mark {
				return true
			}
		}
		return false
	})
}

func TestANodeTakesOnlyAGatewaysMessagesWithTheirSecret(t *testing.T) {
	whole := secretFile(t)
	node, lesser := newEnd(t, 1, "127.0.0.1:0", whole), lesserFile(t, whole)
	for id, message := range map[cluster.NodeID]wire.Control{2: &wire.Drain{}, 3: &wire.Ping{}} {
		peer, before := newEnd(t, id, "", lesser), node.Closes()["forbidden"]
		eventually(t, "the node closes the connection", func() bool {
			peer.tell(node, message)
			return node.Closes()["forbidden"] > before || len(node.frames) > 0
		})
		if peer.Close(); len(node.frames) > 0 || node.route(cluster.Contact{ID: id}, 0) != nil {
			t.Fatalf("the node took %T from %d", message, id)
		}
	}
	gateway := newEnd(t, 4, "", lesser)
	pingsThrough(t, gateway, node, 1)
	node.say(gateway.contact, 7, nil)
	gateway.hear(t)
}

func TestTheGatewaysSecretOpensNoCopyAndPassesForNoNode(t *testing.T) {
	whole := secretFile(t)
	node, gateway := newEnd(t, 1, "127.0.0.1:0", whole), newEnd(t, 2, "", lesserFile(t, whole))
	if _, err := gateway.DialBulk(t.Context(), node.contact.Addr); !errors.Is(err, ErrForbidden) {
		t.Fatalf("asking for a copy gave %v", err)
	}
	if _, err := Listen("127.0.0.1:0", Options{SecretFile: gateway.keys.path}, nil, nil); err == nil {
		t.Fatal("it listens")
	}
	// The rest leaves out those checks of its own side.
	s, err := gateway.dial(t.Context(), node.contact.Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if stream, _, err := gateway.greet(t.Context(), s, forBulk); err == nil {
		_, _ = stream.Write([]byte{1})
		if _, err := io.ReadFull(stream, make([]byte, 1)); err == nil {
			t.Fatal("the node serves it a copy")
		}
	}
	file := secretFile(t)
	impostor := newEnd(t, 3, "127.0.0.1:0", file)
	writeFile(t, file, "") // so that no reload undoes the next line
	impostor.keys.current.Store(gateway.keys.current.Load())
	for _, e := range []*end{node, gateway} {
		eventually(t, "a handshake ends in time", func() bool {
			_, _, err = e.connectInTurn(impostor.contact.Addr)
			return !errors.Is(err, context.DeadlineExceeded)
		})
		if !errors.Is(err, ErrMismatch) {
			t.Fatalf("%d dialled it, and got %v", e.contact.ID, err)
		}
	}
}

func TestTheGatewaysSecretRotatesWithTheClusters(t *testing.T) {
	old, fresh := strings.Repeat("O", 52)+"\n", strings.Repeat("N", 52)+"\n"
	whole := secretFile(t)
	writeFile(t, whole, old)
	node, lesser := newEnd(t, 1, "127.0.0.1:0", whole), lesserFile(t, whole)
	pingsThrough(t, newEnd(t, 2, "", lesserFile(t, whole)), node, 2)
	id := cluster.NodeID(2)
	for _, text := range []string{old + fresh, fresh + old, fresh} {
		for _, step := range []func(){func() { writeFile(t, whole, text) }, func() { deriveInto(t, lesser, whole) }} {
			step()
			id += 2
			gateway := newEnd(t, id, "", lesser)
			pingsThrough(t, gateway, node, id)
			gateway.Close()
		}
	}
	node.sweep()
	eventually(t, "the gateway that kept the old one is cut off", func() bool { return node.route(cluster.Contact{ID: 2}, 0) == nil })
}

func TestFilesOfTheTwoSecretsAreKeptApart(t *testing.T) {
	whole := secretFile(t)
	text, _ := GatewaySecret(whole)
	if WriteGatewaySecret(whole, text) == nil {
		t.Error("the cluster's secret was overwritten")
	}
	if _, err := GatewaySecret(lesserFile(t, whole)); err == nil {
		t.Error("the gateways' secret was derived from itself")
	}
	for _, bad := range []string{text + strings.Repeat("o", 40), text[:len(text)-3]} {
		if _, err := parseSecrets(bad); err == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}

func TestAHolderOfTheGatewaysSecretCannotTakeAnothersID(t *testing.T) {
	whole := secretFile(t)
	node, lesser := newEnd(t, 1, "127.0.0.1:0", whole), lesserFile(t, whole)
	gateway := newEnd(t, 2, "", lesser)
	gateway.contact.ID = gateway.VisitorID()
	pingsThrough(t, gateway, node, 1)
	other, taken := newEnd(t, gateway.contact.ID, "", lesser), false
	eventually(t, "the node closes the connection", func() bool {
		for other.tell(node, &wire.Ping{Suspect: 2}); len(node.frames) > 0; {
			taken = (<-node.frames).Control[0].(*wire.Ping).Suspect == 2 || taken
		}
		return node.Closes()["forbidden"] > 0 || taken
	})
	if taken {
		t.Fatal("the node took a frame in the gateway's name")
	}
	pingsThrough(t, gateway, node, 3)
}
