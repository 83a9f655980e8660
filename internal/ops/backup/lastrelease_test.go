package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/changes"
)

// samples were written by release 0.10. Their README tells the story.
const samples = "../feed/testdata/0.10"

var samplePlace = backup.Dir(samples + "/place")

func sampleText(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join(samples, name))
	check(t, err)
	return string(text)
}

// withoutDates blanks the lines' ts_ms. Release 0.10 gave a transaction that of its last part.
func withoutDates(lines string) (rest []string) {
	for line := range strings.Lines(lines) {
		before, after, _ := strings.Cut(line, `"ts_ms":`)
		rest = append(rest, before+strings.TrimLeft(after, "0123456789"))
	}
	return rest
}

func TestAFeedAndACheckpointOfTheLastReleaseGiveTheSameLines(t *testing.T) {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(samples)))
	before, after := sampleText(t, "before-checkpoint.jsonl"), sampleText(t, "after-checkpoint.jsonl")
	for checkpoint, want := range map[string]string{"new.json": before + after, "checkpoint.json": after} {
		var got bytes.Buffer
		r := changes.Reader{Place: samplePlace, Since: changes.When{Start: true}, Checkpoint: filepath.Join(dir, checkpoint), Deliver: changes.ToWriter(&got)}
		if err := r.Run(t.Context()); !errors.Is(err, feed.ErrEnded) || !slices.Equal(withoutDates(got.String()), withoutDates(want)) {
			t.Errorf("from %s it ends with %v, after:\n%s", checkpoint, err, &got)
		}
		saved, err := os.ReadFile(r.Checkpoint)
		if want := `{"feed":"ef4fdbce892ee13b","segment":12,"base":"000001","base_shard":2}` + "\n"; err != nil || string(saved) != want {
			t.Errorf("release 0.10 would not read the checkpoint %s: %v", saved, err)
		}
	}
}

func TestABaseAndAFeedOfTheLastReleaseAreRestored(t *testing.T) {
	describe := func(moment *backup.Moment, err error) string {
		check(t, err)
		var keys []string
		for name, value := range restored(t, moment) {
			keys = append(keys, fmt.Sprint(name.Name, "=", len(value.Members), "@", value.Expiry))
		}
		slices.Sort(keys)
		return strings.Join(keys, " ")
	}
	const afterThePayment cluster.Millis = 1799600166000
	got := describe(backup.FindMoment(t.Context(), samplePlace, time.UnixMilli(int64(afterThePayment)), twoAtOnce))
	if want := "order:1=1@0 queue=6@0 session=1@4102444800000"; got != want {
		t.Errorf("the moment has %s, want %s", got, want)
	}
	got = describe(backup.LatestMoment(t.Context(), samplePlace, twoAtOnce))
	if want := "order:2=1@0 order:3=1@0 order:4=1@0 order:5=1@0 queue=7@0 session=1@4102444800000"; got != want {
		t.Errorf("the latest moment has %s, want %s", got, want)
	}
}
