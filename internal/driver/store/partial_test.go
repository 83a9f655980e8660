package store

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/spotkv/spotkv/internal/driver/table"
)

// brokenLink takes some bytes, and then fails.
type brokenLink struct {
	bytes.Buffer
	room int
}

func (l *brokenLink) Write(b []byte) (int, error) {
	if l.Len()+len(b) > l.room {
		return 0, io.ErrClosedPipe
	}
	return l.Buffer.Write(b)
}

// fetchFrom tries to copy shard 0 over a link with room for some bytes, and returns how many crossed.
func (o *opened) fetchFrom(source *filler, room int) (staged *Staged, crossed int, err error) {
	staged, has := o.StageResumable(0, 7)
	link := &brokenLink{room: room}
	out := NewOutgoing(source.Snapshot(testMap.Span(0)), []byte("state"), source.rowBytes[0], nil).Resumable(0, has)
	err = errors.Join(out.Send(link, table.Newest), out.Close())
	crossed = link.Len()
	_, receiving := staged.Receive(link)
	return staged, crossed, errors.Join(err, receiving)
}

func (o *opened) tableFiles() []string {
	o.doChores()
	return must2(o.dir.fs.List(o.dir.data(tablesName)))
}

func TestAFetchGoesOnAfterItsReceiverHasCrashed(t *testing.T) {
	for name, meanwhile := range map[string]func(source *filler){
		"nothing changes": func(*filler) {},
		"the source writes and merges": func(source *filler) {
			source.write(1, between(0, 100), 900)
			source.write(1, between(2500, 4000), -1)
			source.settle()
		},
		"the source forgets the snapshot": func(source *filler) {
			source.write(1, between(0, 100), 900)
			source.expireResumable(time.Now().Add(2 * unfinishedFor))
		},
	} {
		t.Run(name, func(t *testing.T) {
			source, fs := newFiller(t, roomy{vfs.NewMem()}, unpaced(smallStore)), roomy{vfs.NewMem()}
			source.write(1, between(0, 4000), 1000)
			crashed := open(t, fs)
			_, _, err := crashed.fetchFrom(source, 3*mib)
			if err == nil {
				t.Fatal("the first try was not interrupted")
			}
			crashed.close() // without a Discard

			meanwhile(source)
			to := newFiller(t, fs, smallStore)
			if from, kept := to.PartlyFetched(0); from != 7 || kept < 2*mib {
				t.Fatalf("%d bytes from %v are kept", kept, from)
			}
			staged, crossed, err := to.fetchFrom(source, 10*mib)
			must(t, err)
			if crossed > 3*mib/2 {
				t.Errorf("%d bytes crossed again", crossed)
			}
			to.do(func(done func()) { to.Install(0, testMap.Span(0), []byte("state"), staged, done) })
			to.want, to.rowBytes = maps.Clone(source.want), maps.Clone(source.rowBytes)
			if to.overhead() > 1.3 {
				t.Errorf("the receiver keeps the files %v", to.tableFiles())
			}
		})
	}
}

func TestAnInterruptedFetchThatNobodyResumesLeavesNothing(t *testing.T) {
	source, to := newFiller(t, roomy{vfs.NewMem()}, smallStore), newFiller(t, roomy{vfs.NewMem()}, smallStore)
	source.write(1, between(0, 4000), 1000)
	for range 3 {
		staged, _, _ := to.fetchFrom(source, mib)
		staged.Discard()
	}
	if _, kept := to.PartlyFetched(0); kept < 5*mib/2 {
		t.Errorf("three tries of a MiB each have gained %d bytes", kept)
	}
	source.drop(0)
	for _, f := range []*filler{source, to} {
		f.expireResumable(time.Now().Add(2 * unfinishedFor))
		f.settle()
		if left := f.tableFiles(); len(left) > 0 {
			t.Errorf("%v are left", left)
		}
	}
}

func TestAFetchThatHangsAtItsLabelIsTimed(t *testing.T) {
	var o *opened
	timed := false
	o = open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "fetch") {
			time.Sleep(2 * endedCounts)
			timed = o.LongestTableWrite() >= 2*endedCounts
		}
		return nil
	})))
	defer o.close()
	staged, _ := o.StageResumable(0, 7)
	staged.begin(table.Start{})
	staged.Discard()
	if !timed {
		t.Error("the node would not see that its disk hangs")
	}
}
