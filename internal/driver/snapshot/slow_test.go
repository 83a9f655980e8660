package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// slowFile takes a tenth of the receiver's patience for each read.
type slowFile struct{ bytes.Buffer }

func (f *slowFile) ReadAt(b []byte, at int64) (int, error) {
	time.Sleep(senderSilence / 10)
	return bytes.NewReader(f.Bytes()).ReadAt(b, at)
}

type patchSource struct{ table.Snapshot }

func (s *patchSource) Send(w io.Writer, format table.Format) error {
	writeErr, readErr := s.Snapshot.Send(w, format)
	return errors.Join(writeErr, readErr)
}

func (*patchSource) Close() error { return nil }

type patchSink struct{ rowBytes int64 }

func (*patchSink) Format() table.Format { return table.Newest }

func (s *patchSink) Receive(r io.Reader) ([]byte, error) {
	got, err := table.NewWriter(&slowFile{}, table.Newest, nil).Receive(r)
	if err == nil {
		s.rowBytes = got.Tables.RowBytes()
	}
	return nil, err
}

func TestASourceThatCountsRowsForLongIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := table.NewWriter(&slowFile{}, table.Newest, nil)
		for i := range 4000 {
			if err := w.Add(fmt.Appendf(nil, "%06d", i), row(i)); err != nil {
				t.Fatal(err)
			}
		}
		tables, err := w.End(nil)
		if err != nil {
			t.Fatal(err)
		}
		sender, got := options(0), &patchSink{}
		sender.Open = func(wire.SnapshotRequest) (Source, error) {
			return &patchSource{table.Snapshot{Tables: tables, Only: []rows.Span{{Lo: []byte{0}, Hi: []byte{0xff}}}}}, nil
		}
		_, err = newRig(t, options(0), sender).receiver.Receive(t.Context(), cluster.Machine{Addr: "0"}, wire.SnapshotRequest{Class: urgent}, got)
		if err != nil || got.rowBytes != tables.RowBytes() {
			t.Errorf("%d bytes of %d arrived: %v", got.rowBytes, tables.RowBytes(), err)
		}
	})
}
