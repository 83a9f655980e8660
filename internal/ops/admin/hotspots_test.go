package admin

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestKeysOfAllCellsAreRankedAndStayText(t *testing.T) {
	key := func(name string, figure int64) wire.KeyFigure {
		return wire.KeyFigure{Key: wire.Key{Name: codec.Opaque(name), Cut: name == "long"}, Figure: figure}
	}
	status := merge(cluster.Spec{Shards: 3, Cells: 3}, nil, []*wire.CellStatus{
		{Hotspots: wire.Hotspots{Hottest: []wire.KeyFigure{key("café", 9), key("a\x1b[2J\n", 7), key(`"q"`, 5), key("long", 3)}}},
		nil,
		{Hotspots: wire.Hotspots{Hottest: []wire.KeyFigure{key("\x9b\xff", 8), key("", 6), key("b ", 4)}}},
	})
	var text strings.Builder
	if err := status.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(text.String(), "HOTTEST KEYS")
	want := `DB SHARD OPS/S café 0 0 9 "\x9b\xff" 0 0 8 "a\x1b[2J\n" 0 0 7 "" 0 0 6 "\"q\"" 0 0 5 "b " 0 0 4 "long"... 0 0 3`
	if got := strings.Join(strings.Fields(table), " "); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestMaskedKeysKeepOnlyTheirFirstWord(t *testing.T) {
	for name, want := range map[string]string{
		"sess:k3v9q1x7": "sess:***", "{cart:7}:items": "{cart:***", "Order/12": "Order/***", "otp_123456": "otp_***", "sess:\xff": "sess:***",
		"user:alice:token": "user:***", "k3v9q1x7m2c8": "***", "letmein": "***", "{k3v9q1x7}:cart": "***", "qUiCkBrOwN:cart": "***",
		"abcdefghijklmnop:cart": "***", "550e8400-e29b-41d4": "***", "": "***",
	} {
		keys := []Key{{Key: keyText(wire.Key{Name: codec.Opaque(name)})}}
		whole := Hotspots{HottestKeys: keys, LargestKeys: keys}
		if got := whole.Masked(); got.HottestKeys[0].Key != want || got.LargestKeys[0].Key != want || keys[0].Key == want {
			t.Errorf("%q is masked as %+v and left as %q, want %q", name, got, keys[0].Key, want)
		}
	}
}
