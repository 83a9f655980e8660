package provider

import (
	"os"
	"path/filepath"
	"testing"
)

// Faults overlap, so any of them may meet a disk that was just emptied.
func TestAnEmptiedDiskCanBeImagedAndDamaged(t *testing.T) {
	m := &machine{spec: Spec{ID: "spot-1"}, fleet: &fleet{opts: Options{Dir: t.TempDir()}, trash: trash(t.TempDir())}}
	if err := os.MkdirAll(filepath.Join(m.dataDir(), "replicas"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := m.damageDisk(Action{Do: WipeDisk}); err != nil {
		t.Fatal(err)
	}
	if err := m.saveDisk(); err != nil {
		t.Fatal(err)
	}
	for _, verb := range []Verb{FlipBits, Truncate, RestoreDisk, WipeDisk} {
		if err := m.damageDisk(Action{Do: verb}); err != nil {
			t.Errorf("%s: %v", verb, err)
		}
	}
	if left, err := os.ReadDir(m.dataDir()); err != nil || len(left) > 0 {
		t.Errorf("the disk holds %v: %v", left, err)
	}
}
