package backup

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestPruningDeletesOnlyWhatTheSeriesWrote(t *testing.T) {
	place, _, in := threeNights(t)
	strangers := []string{"202612/invoice", "202612/trial", "000002/notes.txt"}
	for _, name := range strangers {
		must(t, place.Put(t.Context(), name, strings.NewReader("paid")))
	}
	dated := sample(t, place.Folder("20270107"), newManifest(sampleSpec).ID)
	s := &shop{keys: map[string]string{"other": "key"}}
	s.begin(t, place)()
	prune(t, place, 1)
	wantKeys(t, place, s.keys)
	for _, name := range strangers {
		if _, err := os.Stat(in(name)); err != nil {
			t.Error(err)
		}
	}
	must(t, dated.Verify(t.Context(), place.Folder("20270107"), testOptions))
	if left, err := os.ReadDir(in("000002")); err != nil || len(left) != 1 {
		t.Errorf("beside the notes it left %v, %v", left, err)
	}
	if _, err := os.Stat(in("000001")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the oldest backup is still there: %v", err)
	}
}

func TestABackupThatIsOvertakenOutlastsPruning(t *testing.T) {
	place, s, in := threeNights(t)
	slow, keys := s.begin(t, place), maps.Clone(s.keys)
	later := &shop{keys: map[string]string{"other": "key"}}
	later.begin(t, place)()
	prune(t, place, 1)
	slow()
	wantKeys(t, place.Folder("000004"), keys)
	prune(t, place, 1)
	if left, err := os.ReadDir(in("")); err != nil || len(left) != 2 {
		t.Errorf("once it had ended, pruning left %v, %v", left, err)
	}
}

func TestPruningDeletesNothingIfAKeptBackupLacksAFile(t *testing.T) {
	for _, night := range []string{"000003", "000001"} { // its own, and one that it borrows from
		place, _, in := threeNights(t)
		files, err := filepath.Glob(in(night + "/*/shard-*.zst"))
		must(t, err)
		for _, file := range files {
			must(t, os.Remove(file))
		}
		if _, err := PlanPruning(t.Context(), place, 1, func(m *Manifest) string { return m.ID }, testOptions); !errors.Is(err, ErrDamaged) {
			t.Errorf("without the files of %s: %v", night, err)
		}
	}
}
