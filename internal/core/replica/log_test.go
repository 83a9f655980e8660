package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/disk"
)

func TestReplay(t *testing.T) {
	const life = 8
	record := func(prevTerm, first, commit uint64, terms ...uint64) disk.LogRecord {
		r := disk.LogRecord{Life: life, PrevTerm: prevTerm, Hard: disk.HardState{Term: 3, Commit: commit}}
		for i, term := range terms {
			r.Entries = append(r.Entries, &raftpb.Entry{Index: new(first + uint64(i)), Term: new(term)})
		}
		return r
	}
	otherLife := record(2, 11, 11, 2)
	otherLife.Life = 16
	for name, c := range map[string]struct {
		records                []disk.LogRecord
		last, lastTerm, commit uint64
		gap                    bool
	}{
		"no records":                  {nil, 10, 2, 10, false},
		"records from before":         {[]disk.LogRecord{record(1, 8, 7, 2, 2, 2), record(2, 11, 10, 2)}, 11, 2, 10, false},
		"a tail is overwritten":       {[]disk.LogRecord{record(2, 11, 10, 2, 2, 2), record(2, 12, 12, 3)}, 12, 3, 12, false},
		"a carried tail":              {[]disk.LogRecord{record(2, 11, 10, 2), record(2, 11, 10, 2), record(2, 12, 11, 3)}, 12, 3, 11, false},
		"another life's records":      {[]disk.LogRecord{otherLife}, 10, 2, 10, false},
		"a log that diverges":         {[]disk.LogRecord{record(1, 9, 8, 1, 1, 1)}, 10, 2, 10, false},
		"a log newer than the rows":   {[]disk.LogRecord{record(2, 15, 15, 2)}, 10, 2, 10, true},
		"a record missing in the log": {[]disk.LogRecord{record(2, 11, 10, 2), record(2, 13, 12, 2)}, 10, 2, 10, true},
	} {
		s := State{Life: life, Applied: 10, AppliedTerm: 2, Hard: disk.HardState{Term: 2, Commit: 10}}
		l, gap := replay(&s, c.records)
		if l.last() != c.last || l.lastTerm() != c.lastTerm || s.Hard.Commit != c.commit || gap != c.gap {
			t.Errorf("%s: last %d, term %d, commit %d, gap %t", name, l.last(), l.lastTerm(), s.Hard.Commit, gap)
		}
	}
}
