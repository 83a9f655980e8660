package wire

import (
	"reflect"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

func TestPackedReports(t *testing.T) {
	whole := Report{Seq: 7, Strays: []Stray{{Shard: 99, Votes: true}}}
	for id := range cluster.ShardID(16) {
		whole.Shards = append(whole.Shards, ShardReport{Shard: id, Config: cluster.NewConfig([]cluster.Machine{{ID: 1 << 60}, {ID: 3 << 60}})})
	}
	packed := whole
	if packed.Pack(); !reflect.DeepEqual(packed.Unpacked(), &whole) {
		t.Errorf("it unpacks as %+v", packed.Unpacked())
	}
	if small, large := len(codec.Marshal(&packed)), len(codec.Marshal(&whole)); 4*small > large {
		t.Errorf("%d bytes of %d", small, large)
	}
	for _, bad := range [][]byte{packed.Packed[:20], {0xff, 0xff, 0xff, 0xff, 0x07}} {
		if (&Report{Packed: bad}).Unpacked() != nil {
			t.Errorf("%x unpacks", bad)
		}
	}
}
