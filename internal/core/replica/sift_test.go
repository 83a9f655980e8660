package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// siftKey makes a row's key from a word, whose first letter is its tag.
func siftKey(word string) []byte {
	return append(cluster.AppendRowPrefix(nil, uint64(word[0])), word[1:]...)
}

// stratumOf has some readable rows, of which those after a dash are deletions. Unless filter is
// empty, it has a bad block over the tags from b to y, which passes the keys and tags in that.
func stratumOf(readable, filter string) disk.Stratum {
	s := disk.Stratum{Rows: rows.NewLayer()}
	for word := range strings.FieldsSeq(readable) {
		if deleted, is := strings.CutPrefix(word, "-"); is {
			s.Rows.Set(rows.Change{Key: siftKey(deleted)})
		} else {
			s.Rows.Set(rows.Change{Key: siftKey(word), Value: []byte(word)})
		}
	}
	mayHold := func(key []byte) bool {
		return slices.ContainsFunc(strings.Fields(filter), func(word string) bool { return slices.Equal(siftKey(word), key) })
	}
	if filter != "" {
		s.Gaps = []disk.Gap{{Span: rows.Span{Lo: siftKey("b"), Hi: siftKey("z")}, MayHold: mayHold}}
	}
	return s
}

func TestABadBlockSpoilsOnlyTheTagsThatMayLieInIt(t *testing.T) {
	for name, c := range map[string]struct {
		strata  []disk.Stratum
		kept    string
		dropped int64
	}{
		"it changed one row of a tag":      {[]disk.Stratum{stratumOf("c1 c2 d1", ""), stratumOf("", "c c2")}, "d1", 1},
		"the filter errs on a tag":         {[]disk.Stratum{stratumOf("c1 d1", ""), stratumOf("", "c")}, "c1 d1", 0},
		"the filter errs on a key":         {[]disk.Stratum{stratumOf("c1 d1", ""), stratumOf("", "c1")}, "c1 d1", 0},
		"a later row may depend on it":     {[]disk.Stratum{stratumOf("", "c c1"), stratumOf("c2 d1", "")}, "d1", 1},
		"a later deletion may too":         {[]disk.Stratum{stratumOf("c1 c2", ""), stratumOf("", "c c3"), stratumOf("-c1", "")}, "", 1},
		"it may have revived a row":        {[]disk.Stratum{stratumOf("c1 -c2", ""), stratumOf("", "c c2")}, "", 1},
		"its table's other blocks count":   {[]disk.Stratum{stratumOf("a1 z1", "a a1 z z1")}, "a1 z1", 0},
		"deletions beside it are honoured": {[]disk.Stratum{stratumOf("a1 d1", ""), stratumOf("-a1", "a a1"), stratumOf("-d1", "")}, "", 0},
	} {
		found := sift(c.strata)
		var kept []string
		found.kept.All(func(c rows.Change) bool {
			kept = append(kept, string(c.Value))
			return true
		})
		if strings.Join(kept, " ") != c.kept || found.droppedTags != c.dropped {
			t.Errorf("%s: %q are kept, and %d tags dropped", name, kept, found.droppedTags)
		}
	}
}

func TestATagThatABadBlockCutsThroughIsSpoilt(t *testing.T) {
	stratum := stratumOf("c1 d1", "c c1 c5 d d1")
	stratum.Gaps[0].Span = rows.Span{Lo: siftKey("c5"), Hi: siftKey("d")}
	found := sift([]disk.Stratum{stratum})
	if _, kept := found.kept.Get(siftKey("d1")); !kept || found.kept.Len() != 1 {
		t.Errorf("%d rows are kept", found.kept.Len())
	}
}
