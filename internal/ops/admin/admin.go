// Package admin is what an operator does to a cluster: create it, look at it,
// drain a machine, and recover shards that lost their majority.
package admin

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

// ErrNoCluster means that the seed is still waiting for Init.
var ErrNoCluster = errors.New("there is no cluster yet: run `spotkv init`")

// maxKnown bounds the nodes that Follow keeps from before, while none answers.
const maxKnown = 256

// Client reaches one cluster. It is safe for concurrent use, and holds no
// connection between operations.
type Client struct {
	seeds      []string
	secretFile string
	// timeout is how long a node or a cell has to answer.
	timeout time.Duration

	mu sync.Mutex
	// cluster is the only one whose nodes are believed, unless it is zero.
	cluster cluster.ID
	// known are the nodes last heard of, which outlive the seeds. The first answered.
	known []cluster.Contact
	// planners are those that last gave a status. Asking around for one costs
	// several connections, and a list of its cell on each.
	planners []cluster.Machine
}

// Connect checks the seeds and the secret. It sends nothing yet.
func Connect(seeds []string, secretFile string) (*Client, error) {
	seeds, err := transport.ParseSeeds(seeds)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(secretFile); err == nil && info.Mode()&os.ModeNamedPipe != 0 {
		return nil, fmt.Errorf("secret file %s is a pipe, but it is read again for each connection: save the secret in a file", secretFile)
	}
	c := &Client{seeds: seeds, secretFile: secretFile, timeout: 3 * time.Second}
	s, err := c.open(0)
	if err != nil {
		return nil, err
	}
	s.close()
	return c, nil
}

// Seeds returns the addresses that the client was given, tidied.
func (c *Client) Seeds() []string { return c.seeds }

// Follow binds the client to one cluster, and gives it some nodes that were
// lately heard from, for when the seeds and the nodes that it knew are gone.
func (c *Client) Follow(id cluster.ID, nodes []cluster.Contact) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cluster = id
	rest := slices.DeleteFunc(slices.Clone(c.known), func(known cluster.Contact) bool { return slices.Contains(nodes, known) })
	c.known = slices.Concat(nodes, rest[:min(len(rest), maxKnown)])
}

// machinesOf returns the machines in a description, its author among them.
func machinesOf(d *wire.Description) []cluster.Machine {
	if slices.ContainsFunc(d.Machines, func(m cluster.Machine) bool { return m.ID == d.Self.ID }) {
		return d.Machines
	}
	return append(slices.Clip(d.Machines), d.Self)
}

// called reports whether an operator could mean a machine by a word. An id may be
// the JSON's decimal number, even after a tool has rounded that to a double.
func called(m *cluster.Machine, word string) bool {
	bare := strings.TrimSpace(word)
	if number, err := strconv.ParseFloat(bare, 64); err == nil && number == float64(m.ID) {
		return true
	}
	host, _, _ := net.SplitHostPort(m.Addr)
	return bare != "" && (word == m.Name || bare == m.Name || bare == m.Addr || bare == host || bare == m.ID.String())
}

// Label names a machine for a terminal.
func Label(m *cluster.Machine) string {
	if m.Name == "" {
		return m.ID.String()
	}
	return Printable(m.Name)
}

// Printable quotes text that a terminal would not show as it is.
func Printable[S ~string](text S) string {
	if !utf8.ValidString(string(text)) || strings.ContainsFunc(string(text), func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(string(text))
	}
	return string(text)
}
