package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// An undo goes back to undoSecond, and begins at beginsSecond.
const undoSecond, beginsSecond, farSecond = 1000, 5000, 1_000_000

func (h *history) planUndo(match ...string) (*Undo, error) {
	o := Options{Parallel: 2, Match: match}
	moment, err := FindMoment(h.Context(), h.place, h.time(undoSecond), o)
	must(h.T, err)
	return moment.PlanUndo(h.Context(), Dir(h.TempDir()), clock.At(h.date(beginsSecond), nil), o)
}

func TestAnUndoTouchesOnlyTheMatchingKeysThatHaveChanged(t *testing.T) {
	h := newHistory(t)
	record := func(r change.Record) feed.Step {
		r.Hash = cluster.Hash(r.Key)
		return feed.Step{{Index: 2, Date: h.date(1500), Records: change.AppendRecord(nil, &r)}}
	}
	brief := stringEntry("kbrief=1")
	brief.Expiry = h.date(1)
	early := record(change.Record{Kind: change.Entire, Type: uint8(brief.Kind), Key: brief.Name, Body: brief.Append(nil)})
	early[0].Date = h.date(900)
	h.ship(farSecond, nil,
		feed.Step{h.set(900, "ksame=1")}, feed.Step{h.set(900, "kspoilt=1")}, feed.Step{h.set(900, "kgone=1")}, early,
		feed.Step{h.set(1100, "kspoilt=2")}, transaction(h.set(1200, "kspoilt=3"), h.set(1200, "a=3")), feed.Step{h.set(1300, "kgone=")},
		feed.Step{h.set(1400, "knew=1")}, feed.Step{h.set(1400, "kbrief=2")}, record(change.Record{Kind: change.Expired, Key: []byte("ksame")}),
		feed.Step{h.set(beginsSecond+1, "klater=1")})
	undo, err := h.planUndo("k*")
	must(t, err)
	var listed []string
	for _, k := range undo.Keys {
		listed = append(listed, fmt.Sprint(k.Key, " ", k.Changes, k.Deleted))
	}
	if got, want := strings.Join(listed, ", "), "kbrief 1 true, kgone 1 false, knew 1 true, kspoilt 2 false"; got != want {
		t.Fatalf("it lists %s, want %s", got, want)
	}

	target := commandtest.NewCluster(3)
	run := func(words ...string) string {
		v, err := ask(t.Context(), target, cluster.Point(cluster.Hash([]byte(words[1]))), true, command.Words(words...))
		must(t, err)
		return string(v.Text)
	}
	want := map[string]string{"ksame": "now", "a": "now", "kspoilt": "1", "kgone": "1", "knew": "", "kbrief": "", "klater": "now"}
	for key := range want {
		run("set", key, "now")
	}
	must(t, undo.Apply(t.Context(), target, testOptions))
	for key, value := range want {
		if got := run("get", key); got != value {
			t.Errorf("%s is %q, want %q", key, got, value)
		}
	}
}

func TestNoUndoAcrossAGap(t *testing.T) {
	h := newHistory(t)
	h.ship(farSecond, []feed.Gap{{Hashes: cluster.AllHashes, Since: h.date(2000), Until: h.date(2001), Why: "it was recovered"}})
	_, err := h.planUndo("*")
	wantError(t, err, "it is not known which keys have changed")
}

func TestAnUndoPassesAGapThatLacksOnlyValues(t *testing.T) {
	h := newHistory(t)
	lost := change.Record{Kind: change.Lost, Hash: cluster.Hash([]byte("klarge")), Key: []byte("klarge"), Body: []byte(change.WhyValuesLost)}
	h.ship(farSecond, []feed.Gap{{Hashes: cluster.AllHashes, Since: h.date(2000), Until: h.date(2001), Why: change.WhyValuesLost}},
		feed.Step{h.set(900, "klarge=1")}, feed.Step{{Index: 2, Date: h.date(2000), Records: change.AppendRecord(nil, &lost)}})
	undo, err := h.planUndo("k*")
	must(t, err)
	if len(undo.Keys) != 1 || undo.Keys[0].Key != "klarge" || undo.Keys[0].Deleted {
		t.Errorf("it lists %v", undo.Keys)
	}
}
