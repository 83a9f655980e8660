package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// history is a place with a feed, whose dates are in seconds from the start of the test.
type history struct {
	*testing.T
	place Dir
	chain *feed.Chain
	start time.Time
}

// newHistory has one base, which was finished at second 10 with a=0 and b=0.
func newHistory(t *testing.T) *history {
	h := &history{T: t, place: Dir(t.TempDir()), start: time.Now().Truncate(time.Second).Add(-10 * time.Second)}
	h.chain = feed.At(h.place, 1)
	to, _, err := seriesOptions.findPlace(t.Context(), h.place, sampleSpec, false)
	must(t, err)
	h.ship(5, nil)
	m := newManifest(sampleSpec)
	m.Segment = 1
	must(t, m.fill(t.Context(), copyOf([]command.Entry{stringEntry("a=0"), stringEntry("b=0")}), to, &seriesOptions))
	return h
}

func stringEntry(assignment string) command.Entry {
	key, value, _ := strings.Cut(assignment, "=")
	return command.Entry{Kind: command.StringEntry, Name: []byte(key), Values: command.Words(value)}
}

func (h *history) time(second int) time.Time { return h.start.Add(time.Duration(second) * time.Second) }

func (h *history) date(second int) cluster.Millis { return cluster.Millis(h.time(second).UnixMilli()) }

// set is a change that the base lacks. An assignment without a value deletes.
func (h *history) set(second int, assignment string) change.Change {
	e := stringEntry(assignment)
	r := change.Record{Kind: change.Entire, Type: uint8(e.Kind), Hash: e.Hash(), Key: e.Name, Body: e.Append(nil)}
	if len(e.Values[0]) == 0 {
		r.Kind, r.Type, r.Body = change.Deleted, 0, nil
	}
	return change.Change{Shard: sampleSpec.FoundingMap().ShardOf(r.Hash), Index: 2, Date: h.date(second), Records: change.AppendRecord(nil, &r)}
}

// transaction makes two changes the parts of one.
func transaction(home, other change.Change) feed.Step {
	home.Shard, other.Shard = 0, 1
	home.Part, other.Part = &change.Part{Others: []cluster.ShardID{1}}, &change.Part{}
	return feed.Step{home, other}
}

func (h *history) ship(through int, gaps []feed.Gap, steps ...feed.Step) {
	header := feed.Header{Number: h.chain.Next(), Cluster: sampleSpec.ID, Through: h.date(through), CursorsIn: 1, GapIn: 1, Gaps: gaps}
	must(h.T, h.chain.Write(h.Context(), &feed.Segment{Header: header, Steps: steps}))
}

// at returns the keys of a moment, or the error.
func (h *history) at(when time.Time, o Options) string {
	moment, err := LatestMoment(h.Context(), h.place, o)
	if !when.IsZero() {
		moment, err = FindMoment(h.Context(), h.place, when, o)
	}
	if err != nil {
		return err.Error()
	}
	return h.keysOf(moment, o)
}

func (h *history) keysOf(moment *Moment, o Options) string {
	to := Dir(h.TempDir())
	m, _, err := moment.Write(h.Context(), to, o)
	if err != nil {
		return err.Error()
	}
	var keys []string
	must(h.T, errors.Join(m.Verify(h.Context(), to, o), EachEntry(h.Context(), to, m, 0, o, func(e command.Entry) error {
		keys = append(keys, fmt.Sprintf("%s=%s", e.Name, e.Values[0]))
		return nil
	}, func(int) error { return nil })))
	slices.Sort(keys)
	return "[" + strings.Join(keys, " ") + "]"
}

func (h *history) want(bySecond map[int]string) {
	h.Helper()
	for second, want := range bySecond {
		if got := h.at(h.time(second), Options{Parallel: 2}); !strings.Contains(got, want) {
			h.Errorf("second %d gives %q, want %q", second, got, want)
		}
	}
}

func TestAMomentHasTheRequestsUpToIt(t *testing.T) {
	h := newHistory(t)
	inBase := h.set(9, "a=old")
	inBase.Index = 1
	h.ship(150, nil, feed.Step{inBase}, feed.Step{h.set(140, "b=")}, feed.Step{h.set(110, "a=1")}, feed.Step{h.set(120, "c=1")})
	h.ship(200, nil, transaction(h.set(160, "a=2"), h.set(170, "c=2")), feed.Step{h.set(201, "d=1")})
	h.want(map[int]string{
		9: "no base is as old as that", 100: "[a=0 b=0]", 110: "[a=1 b=0]", 139: "[a=1 b=0 c=1]", 159: "[a=1 c=1]",
		160: "[a=2 c=2]", 201: "the feed reaches only",
	})
	if got := h.at(time.Time{}, testOptions); got != "[a=2 c=2]" {
		t.Errorf("the latest moment gives %q", got)
	}
	must(t, os.Remove(filepath.Join(string(h.place), feed.Name(2))))
	if got := h.at(h.time(160), testOptions); strings.HasPrefix(got, "[") {
		t.Errorf("without a segment it gives %q", got)
	}
}

// A restore goes on from an interrupted one only if their backups have one id.
func TestTheLatestMomentKeepsItsIDUntilItHasMore(t *testing.T) {
	h := newHistory(t)
	idAfter := func(steps ...feed.Step) string {
		h.ship(200, nil, steps...)
		moment, err := LatestMoment(t.Context(), h.place, testOptions)
		must(t, err)
		m, _, err := moment.Write(t.Context(), Dir(t.TempDir()), testOptions)
		must(t, err)
		return m.ID
	}
	first := idAfter(feed.Step{h.set(110, "a=1")})
	same, more := idAfter(feed.Step{h.set(210, "a=2")}), idAfter(feed.Step{h.set(199, "b=1")})
	if same != first || more == first {
		t.Errorf("the id %s has become %s with a later write, and %s with an earlier one", first, same, more)
	}
}

func TestAGapInOtherHashesDoesNotBarARestore(t *testing.T) {
	h := newHistory(t)
	lost, wanted := cluster.Hash([]byte("list")), cluster.Hash([]byte("a"))
	edit := change.Change{Index: 2, Date: h.date(150)}
	edit.Records = change.AppendRecord(nil, &change.Record{Kind: change.Edited, Type: uint8(command.ListEntry), Hash: lost, Key: []byte("list")})
	h.ship(200, []feed.Gap{{Hashes: cluster.Point(lost), Since: h.date(130), Until: h.date(140)}}, feed.Step{edit}, feed.Step{h.set(150, "a=1")})
	if got := h.at(h.time(160), Options{Parallel: 1, Hashes: Hashes{cluster.Point(wanted)}}); !strings.Contains(got, "a=1") {
		t.Errorf("the moment gives %q", got)
	}
}

// The shard of "a" has gone down, so the feed is complete only up to second 120. It then gets a gap, and a transaction loses its part there.
func TestAPartialRestoreHasWhatTheHealthyShardsHaveShipped(t *testing.T) {
	h := newHistory(t)
	h.ship(120, nil, feed.Step{h.set(110, "a=1")}, feed.Step{h.set(130, "b=1")})
	torn := transaction(h.set(140, "a=2"), h.set(140, "c=2"))[1:]
	gap := feed.Gap{Hashes: cluster.Point(cluster.Hash([]byte("a"))), Since: h.date(120), Until: h.date(170)}
	h.ship(120, []feed.Gap{gap}, torn, feed.Step{h.set(150, "c=3")}, feed.Step{h.set(160, "d=1")})
	moment, err := AllShipped(t.Context(), h.place, testOptions)
	must(t, err)
	if latest, partial := h.at(time.Time{}, testOptions), h.keysOf(moment, testOptions); latest != "[a=1 b=0]" || partial != "[a=1 b=1 d=1]" {
		t.Errorf("the latest moment has %s, and the partial one %s", latest, partial)
	}
}

func TestNoMomentLiesAmongAFollowersChanges(t *testing.T) {
	h := newHistory(t)
	followed := func(second int, assignment string) feed.Step {
		c := h.set(second, assignment)
		c.Followed = true
		return feed.Step{c}
	}
	h.ship(200, nil, followed(110, "a=-5"), followed(120, "b=5"), feed.Step{h.set(130, "c=1")})
	h.want(map[int]string{100: "[a=0 b=0]", 115: "the cluster follows another store", 130: "[a=-5 b=5 c=1]"})
}

func TestAClusterThatFollowsIsNotBackedUp(t *testing.T) {
	following := copyFunc(func(_ context.Context, _ cluster.ShardID, w encoder) (Copied, error) {
		return Copied{Following: true}, w.begin()
	})
	to := Dir(t.TempDir())
	if err := newManifest(sampleSpec).fill(t.Context(), following, to, &testOptions); !errors.Is(err, errFollowing) {
		t.Errorf("the backup ends with %v", err)
	}
	if _, err := ReadManifest(t.Context(), to, testOptions); err == nil {
		t.Error("it has left a manifest")
	}
}

func TestARestoredConsumerWasLastSeenByTheMoment(t *testing.T) {
	h := newHistory(t)
	shard := commandtest.NewShard(cluster.AllHashes)
	var steps []feed.Step
	shard.Fed = func(records []byte) {
		steps = append(steps, feed.Step{{Index: 2, Date: h.date(110), Records: slices.Clone(records)}})
	}
	for _, line := range []string{"xadd jobs * job " + strings.Repeat("x", 5000), "xgroup create jobs workers 0", "xreadgroup group workers dead streams jobs >"} {
		shard.Evaluate(h.date(110), true, command.Body(strings.Fields(line)))
	}
	h.ship(200, nil, steps...)
	moment, err := FindMoment(t.Context(), h.place, h.time(120), testOptions)
	must(t, err)
	to, restored := Dir(t.TempDir()), command.NewReplay()
	m, _, err := moment.Write(t.Context(), to, testOptions)
	must(t, err)
	must(t, EachEntry(t.Context(), to, m, 0, testOptions, func(e command.Entry) error { return restored.Add(&e) }, func(int) error { return nil }))
	reply, err := restored.Run(0, command.Words("xinfo", "stream", "jobs", "full"))
	if err != nil || !strings.Contains(string(reply), fmt.Sprintf("seen-time\r\n:%d\r\n", h.date(120))) {
		t.Errorf("the stream ends with %q, %v", reply[max(len(reply)-200, 0):], err)
	}
}

func TestAMomentKeepsEachKeysOrderWhateverTheClocksSaid(t *testing.T) {
	h := newHistory(t)
	h.ship(200, nil, feed.Step{h.set(150, "a=1")}, transaction(h.set(140, "a=2"), h.set(140, "b=2")), feed.Step{h.set(141, "b=3")}, feed.Step{h.set(142, "c=1")})
	h.want(map[int]string{145: "[a=0 b=0 c=1]", 150: "[a=2 b=3 c=1]"})

	h = newHistory(t)
	inBase := h.set(150, "a=0")
	inBase.Index = 1
	h.ship(200, nil, transaction(inBase, h.set(150, "b=1")))
	h.want(map[int]string{149: "the base has part of a transaction", 150: "[a=0 b=1]"})
}

func TestNoMomentLiesBehindAGap(t *testing.T) {
	h := newHistory(t)
	lost := cluster.HashRange{First: cluster.Hash([]byte("b")), Last: cluster.Hash([]byte("b"))}
	gap := feed.Gap{Hashes: lost, Since: h.date(130), Until: h.date(140), Why: "it was recovered"}
	h.ship(200, []feed.Gap{gap}, feed.Step{h.set(110, "a=1")}, transaction(h.set(120, "a=2"), h.set(120, "b=2"))[:1])
	h.want(map[int]string{119: "[a=1 b=0]", 120: "a transaction lacks a part", 131: "it was recovered"})
	others := Options{Parallel: 1, Hashes: Hashes{{Last: lost.First - 1}, {First: lost.Last + 1, Last: cluster.AllHashes.Last}}}
	if got := h.at(h.time(150), others); !strings.Contains(got, "a=2") {
		t.Errorf("the hashes outside the gap give %q", got)
	}
}

func TestASpoolKeepsEachShardsRecordsInOrder(t *testing.T) {
	s, err := newShardSpool(3)
	must(t, err)
	defer s.Close()
	for i := range uint64(30) {
		must(t, s.add(int(i%3), &change.Record{Kind: change.Deleted, Hash: i}))
		if i%7 == 1 {
			must(t, s.flush())
		}
	}
	for shard := range 3 {
		next := uint64(shard)
		must(t, s.each(shard, func(records []byte) error {
			return (&change.Change{Records: records}).EachRecord(func(r *change.Record) error {
				if r.Hash == next {
					next += 3
				}
				return nil
			})
		}))
		if next < 30 {
			t.Errorf("shard %d lacks record %d", shard, next)
		}
	}
}

// A client is told that a=1 is saved, and only then writes b=1, whose leader's clock is two seconds behind.
// The feed is the same as if it had written b first under right clocks, and then this moment is the true one.
func TestOpenBugAMomentHasALaterWriteWithoutAnEarlierOneIfTheLeadersClocksDiffer(t *testing.T) {
	h := newHistory(t)
	h.ship(200, nil, feed.Step{h.set(150, "a=1")}, feed.Step{h.set(149, "b=1")})
	if got := h.at(h.time(149), testOptions); got != "[a=0 b=1]" {
		t.Fatalf("the moment has %s: if the bug is fixed, require that", got)
	}
	t.Skip("expected to fail: the moment has b without a")
}

func TestABaseHasNoChangeThatOnlyRepeatsOneOfItsIndexes(t *testing.T) {
	m := newManifest(sampleSpec)
	m.Shards[0].Copied = Copied{Index: 100, LastChange: 7}
	child := sampleSpec.Child(0, 0)
	for c, want := range map[*change.Change]bool{
		{Number: 7, Index: 90}: true, {Number: 8, Index: 95}: false, {Number: 8, Index: 101}: false, {Shard: child, Number: 1, Index: 95}: false,
	} {
		if m.Has(c, 0) != want {
			t.Errorf("it has change %d of shard %d at index %d: %v", c.Number, c.Shard, c.Index, !want)
		}
	}
}
