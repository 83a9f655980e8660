package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAManifestThatLacksWhatTheLogRestsOnIsDamage(t *testing.T) {
	for name, harm := range map[string]func(now, earlierRun []byte, whole int) []byte{
		"a flipped bit":    func(now, _ []byte, _ int) []byte { now[len(now)-1] ^= 1; return now },
		"a lost tail":      func(now, _ []byte, whole int) []byte { return now[:whole] },
		"a zeroed tail":    func(now, _ []byte, whole int) []byte { clear(now[whole:]); return now },
		"an earlier run's": func(_, earlierRun []byte, _ int) []byte { return earlierRun },
	} {
		fs := vfs.NewMem()
		o := open(t, fs)
		path := o.dir.data(manifestName)
		o.do(func(done func()) { o.Install(3, testMap.Span(3), []byte("old"), nil, done) })
		o.close()
		earlierRun := must2(readFile(fs, path))
		o = open(t, fs)
		whole := len(must2(readFile(fs, path)))
		o.do(func(done func()) { o.SaveIdentity([]byte("identity"), done) })
		o.do(func(done func()) { o.Install(3, testMap.Span(3), []byte("new"), nil, done) })
		o.do(func(done func()) { o.Append(record(1, 10), done) })
		o.close()
		must(t, writeFile(fs, path, harm(must2(readFile(fs, path)), earlierRun, whole)))
		for start := range 3 { // later edits must not cover it up
			if o = open(t, fs); !o.contents.LogDamaged {
				t.Errorf("%s: start %d trusts the %s replica", name, start, o.contents.States[3])
			}
			o.do(func(done func()) { o.SaveIdentity([]byte("identity"), done) })
			o.close()
		}
		o = open(t, fs)
		o.do(func(done func()) { o.Checkpoint(record(2, 10), nil, done) })
		o.close()
		if o = open(t, fs); o.contents.LogDamaged {
			t.Errorf("%s: a checkpoint does not end the damage", name)
		}
		o.close()
	}
}

func TestAManifestOfAnEarlierReleaseIsNoDamage(t *testing.T) {
	fs := vfs.NewMem()
	o := open(t, fs)
	o.do(func(done func()) { o.Install(3, testMap.Span(3), []byte("state"), nil, done) })
	o.do(func(done func()) { o.Append(record(1, 10), done) })
	o.catalog.mu.Lock()
	o.catalog.manifest.salt -= 1 << 50 // it draws a new one
	must(t, o.catalog.manifest.rewrite(o.catalog.whole()))
	o.catalog.mu.Unlock()
	o.close()
	o = open(t, fs)
	defer o.close()
	if o.contents.LogDamaged || len(o.contents.Log) != 1 {
		t.Errorf("it opens as %+v", o.contents)
	}
}

func TestAnEmptyNodeKeepsWhatItLogsAfterDamage(t *testing.T) {
	fs := vfs.NewMem()
	o := open(t, fs)
	for i := range uint64(3) {
		o.do(func(done func()) { o.Append(record(i+1, 100), done) })
	}
	o.close()
	flip(t, fs, 2)
	if o = open(t, fs); !o.contents.LogDamaged {
		t.Fatal("the damage went unnoticed")
	}
	o.do(func(done func()) { o.Install(3, testMap.Span(3), []byte("state"), nil, done) })
	o.do(func(done func()) { o.Append(record(9, 100), done) })
	o.close()
	o = open(t, fs)
	defer o.close()
	if log := o.contents.Log; o.contents.LogDamaged || len(log) != 1 || log[0].Hard.Commit != 9 {
		t.Errorf("it opens as %+v", o.contents)
	}
}
