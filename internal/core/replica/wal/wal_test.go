package wal

import (
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/disk"
)

type memory struct{ mark []byte }

func (m *memory) Load() []byte      { return m.mark }
func (m *memory) Store(mark []byte) { m.mark = slices.Clone(mark) }

// process is one run of a node. Its log has only what is durable.
type process struct {
	Batcher[string]
	memory
	log     []disk.LogRecord
	resumed Mark
}

func start(run uint64, log []disk.LogRecord, mark []byte) *process {
	p := &process{log: slices.Clone(log), memory: memory{mark}}
	p.Marks = NewMarks(&p.memory, run<<40)
	p.resumed = p.Marks.Open(log)
	return p
}

func (p *process) write() *process {
	p.Add("w", 0, disk.LogRecord{})
	p.log = append(p.log, p.Close(0, 0)...)
	p.Synced()
	return p
}

func resumes(log []disk.LogRecord, mark []byte) bool {
	return start(99, log, mark).resumed.Lineages != nil
}

func TestOneSyncServesEveryWriterInOrder(t *testing.T) {
	p := start(1, nil, nil)
	if records := p.Close(0, 0); records != nil {
		t.Errorf("an idle step writes %+v", records)
	}
	first := p.Add("a", 0, disk.LogRecord{Shard: 1})
	p.Add("a", first, disk.LogRecord{Shard: 1})
	p.Add("b", 0, disk.LogRecord{Shard: 2})
	if records := p.Close(10, 0); len(records) != 4 || records[3].Shard != markShard {
		t.Errorf("the batch is %+v, want three records and a mark", records)
	}
	second := p.Add("a", first, disk.LogRecord{Shard: 1})
	p.Close(20, 0)
	if p.Durable(first) || p.Wait(25) != 15 {
		t.Errorf("before a sync: durable %t after %v, want false after 15ns", p.Durable(first), p.Wait(25))
	}
	if writers := p.Synced(); !slices.Equal(writers, []string{"a", "b"}) || !p.Durable(first) || p.Durable(second) {
		t.Errorf("one sync wakes %q, and durable are %t and %t; want a and b, and only the first", writers, p.Durable(first), p.Durable(second))
	}
	if writers := p.Synced(); !slices.Equal(writers, []string{"a"}) || !p.Durable(second) || p.Wait(40) != 0 {
		t.Errorf("the next wakes %q, durable %t, waiting %v; want a, true and 0", writers, p.Durable(second), p.Wait(40))
	}
}

func TestAMarkVouchesOnlyForADiskWithItsBatch(t *testing.T) {
	first := start(1, nil, nil).write()
	image, earlyMark := slices.Clone(first.log), first.mark
	first.write()
	second := start(2, first.log, first.mark).write()
	twin := start(3, image, nil).write().write().write()
	for name, c := range map[string]struct{ got, want bool }{
		"a crash":                              {resumes(first.log, first.mark), true},
		"a crash between a sync and its mark":  {resumes(first.log, earlyMark), true},
		"a power loss":                         {resumes(first.log, nil), false},
		"an earlier image":                     {resumes(image, first.mark), false},
		"an image from before a successor":     {resumes(first.log, second.mark), false},
		"a twin's disk, with later batches":    {resumes(twin.log, first.mark), false},
		"a successor that has written nothing": {resumes(first.log, start(4, first.log, first.mark).mark), true},
	} {
		if c.got != c.want {
			t.Errorf("after %s it resumes: %t, want %t", name, c.got, c.want)
		}
	}
	if lineage := first.Marks.Lineage(); second.Marks.Lineage() != lineage || twin.Marks.Lineage() == lineage || second.Marks.Run() == first.Marks.Run() {
		t.Error("a successor must keep the lineage under a run of its own, and a twin must not")
	}
}

func TestACheckpointCarriesTheMark(t *testing.T) {
	p := start(1, nil, nil).write()
	p.Stamp()
	p.Close(0, 0)
	carried := p.Marks.Carry()
	if !resumes(carried, p.mark) {
		t.Error("the carried records lack the synced batch")
	}
	if p.Synced(); !resumes(carried, p.mark) {
		t.Error("the carried records lack the batch that was in flight")
	}
}

func TestAdoptedLineagesPassToTheSuccessor(t *testing.T) {
	p := start(1, nil, nil)
	if p.Marks.Adopt(7); p.mark != nil {
		t.Error("a run stored a mark before it had a batch")
	}
	p.write().Marks.Adopt(9)
	p.Marks.Adopt(9)
	if got, want := start(2, p.log, p.mark).resumed.Lineages, []uint32{p.Marks.Lineage(), 7, 9}; !slices.Equal(got, want) {
		t.Errorf("the successor may use %v, want %v", got, want)
	}
}

func TestAStopLeavesNoMarkInMemory(t *testing.T) {
	p := start(1, nil, nil).write()
	if mark := p.Marks.Stop(); !mark.HeldBy(p.log) {
		t.Errorf("the log lacks %+v", mark)
	}
	if p.write(); start(2, p.log, p.mark).resumed.Lineages != nil {
		t.Error("the run could have two successors")
	}
}

func TestAnOldDiskIsBehindOnce(t *testing.T) {
	first := start(1, nil, nil).write()
	image := slices.Clone(first.log)
	witnessed := first.write().write().Marks.Synced()
	if start(2, first.log, nil).Marks.Behind(witnessed) {
		t.Error("a current disk is behind")
	}
	old := start(3, image, nil)
	if !old.Marks.Behind(witnessed) {
		t.Error("an old disk is not behind")
	}
	if start(4, old.write().log, nil).Marks.Behind(witnessed) {
		t.Error("it is still behind after its next batch")
	}
}
