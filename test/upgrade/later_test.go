package upgrade

import (
	"testing"

	"github.com/spotkv/spotkv/test/overlay"
)

// laterItem is what a node of the later release logs when it first applies the new item.
const laterItem = "applied an item of the later format"

// later makes the next release out of this one, in the ways that docs/formats.md allows.
var later = []overlay.Edit{
	{File: "base/cluster/format.go", Old: "var BuildFormats = ", New: "var BuildFormats = Formats{thisBuild.Oldest, thisBuild.Newest + 1}\nvar thisBuild = "},

	// Snapshots gain a version of their protocol, and one of their tables.
	{File: "driver/snapshot/protocol.go", Old: "var spoken = ", New: "var spoken = wire.Versions{Oldest: thisBuild.Oldest, Newest: thisBuild.Newest + 1}\nvar thisBuild = "},
	{File: "driver/table/row.go", Old: "\tNewest = ", New: "\tNewest = 1 + "},

	// Requests, replies, messages between replicas and reports each gain a field.
	{File: "base/wire/request.go", Old: "\t}, q.Body)", New: "\t\t0xfeed,\n\t}, q.Body)"},
	{File: "base/wire/request.go", Old: "\t}, p.Body,", New: "\t\t0xfeed,\n\t}, p.Body,"},
	{File: "base/wire/shard.go", Old: "\t}, int(codec.Flag(m.History", New: "\t\t0xfeed,\n\t}, int(codec.Flag(m.History"},
	{File: "base/wire/planning.go", Old: "type Report struct {\n", New: "type Report struct {\n\tLater uint64 `cbor:\"999,keyasint\"`\n"},

	// Every entry of changes gains an item, once the whole cluster can read it.
	{File: "core/replica/serve/writes.go", Old: "\t\tl.tip.advance(now)\n", New: `		l.tip.advance(now)
		if l.front.host.ClusterFormat() >= cluster.BuildFormats.Newest {
			l.batch = append(l.batch, 100, 7)
		}
`},
	{File: "core/replica/entry/entry.go", Old: "\t\tcase itemTime:\n", New: `		case 100:
			if r.Uint(); !sawLater {
				sawLater = true
				println("` + laterItem + `")
			}
		case itemTime:
`},
	{File: "core/replica/entry/entry.go", Old: "\nfunc give[", New: "\nvar sawLater bool\n\nfunc give["},
}

func TestTheLaterReleaseFitsTheCode(t *testing.T) { overlay.Write(t, later) }
