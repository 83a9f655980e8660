package spool

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestEntriesComeBackWholeOrNotAtAll(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "left over"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	posted := make(chan func(), 8)
	s, err := Open(dir, func(f func()) { posted <- f }, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	written := false
	spilled := s.Spill([]*raftpb.Entry{{Index: new(uint64(7)), Term: new(uint64(2)), Data: []byte("value")}}, func() { written = true })
	if (<-posted)(); !written {
		t.Fatal("Spill did not call done")
	}
	load := func() (entries []*raftpb.Entry) {
		spilled.Load(func(e []*raftpb.Entry) { entries = e })
		(<-posted)()
		return entries
	}
	if got := load(); len(got) != 1 || got[0].GetIndex() != 7 || got[0].GetTerm() != 2 || string(got[0].Data) != "value" {
		t.Fatalf("loaded %v, want entry 7 of term 2", got)
	}
	path := spilled.(file).path
	whole, _ := os.ReadFile(path)
	flipped := append([]byte{}, whole...)
	flipped[len(flipped)-6] ^= 1
	for name, content := range map[string][]byte{"a flipped bit": flipped, "a short file": whole[:len(whole)-1], "an empty file": nil} {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		if got := load(); got != nil {
			t.Errorf("%s loads as %v, want nil", name, got)
		}
	}
	spilled.Discard()
	load()
	if left, _ := os.ReadDir(dir); len(left) != 0 {
		t.Errorf("%v is left after Discard", left)
	}
}
