package backup

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"golang.org/x/time/rate"

	"github.com/spotkv/spotkv/internal/driver/server"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// crewAt returns a crew whose bucket has a directory's files, and a line to the node that serve plays.
func crewAt(t *testing.T, dir Dir, serve func(net.Conn)) (*crew, *line) {
	place := bucketAt(t, httptest.NewServer(http.StripPrefix("/bucket", http.FileServer(http.Dir(dir)))))
	near, far := net.Pipe()
	l, ended := newLine(t.Context(), near), make(chan struct{})
	go func() { serve(far); close(ended) }()
	t.Cleanup(func() { l.close(); <-ended })
	o := testOptions
	return &crew{&machines{cluster: commandtest.NewCluster(1)}, place.(*bucket), &o, o.pacer()}, l
}

func TestTheCommandLooksForTheFileThatANodeWrote(t *testing.T) {
	dir := Dir(t.TempDir())
	must(t, dir.Put(t.Context(), fileName("short", 0), bytes.NewReader(make([]byte, 9))))
	for run, want := range map[string]string{"elsewhere": "does not find it", "short": "has 9"} {
		c, l := crewAt(t, dir, func(conn net.Conn) {
			node := newLine(t.Context(), conn)
			if _, err := node.receive(); err == nil {
				_ = node.send(message{Outcome: &outcome{File: ShardFile{Stored: Stored{Run: run, Size: 10}}}})
			}
		})
		_, err := c.direct(t.Context(), l, &task{Copy: &copyOrder{Run: run}}, listener{})
		wantError(t, err, want)
	}
}

// idleNode can spare its whole link.
type idleNode struct{ server.Host }

func (idleNode) Scratch() string                     { return "" }
func (idleNode) LinkRate() int64                     { return 0 }
func (idleNode) PaceLink(context.Context, int) error { return nil }

func TestANodeMovesNoByteOutsideTheCommandsRate(t *testing.T) {
	const allowance = 1 << 30
	dir := Dir(t.TempDir())
	p := newShop(8000).begin(t, dir)().part(0)
	c, l := crewAt(t, dir+"/000001", func(conn net.Conn) { NewHand("").Serve(t.Context(), conn, idleNode{}) })
	c.options.Rate, c.pace = 1, pacer{rate.NewLimiter(1e-9, allowance)} // which in effect only counts
	_, err := c.direct(t.Context(), l, &task{Part: p}, listener{})
	if must(t, err); allowance-int64(c.pace.limiter.Tokens()) < p.Size {
		t.Errorf("it read %d bytes, and asked for %d", p.Size, allowance-int64(c.pace.limiter.Tokens()))
	}
}
