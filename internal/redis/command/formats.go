package command

import "github.com/spotkv/spotkv/internal/base/cluster"

// A node of an older release answers a command that it lacks with an error, and runs the rest of its transaction.
// So a transaction may have a command only once the cluster's format shows that every node knows it.

// addedIn has the commands that the oldest release in a cluster may lack, by the first format whose nodes all have them.
// A new command, or a new option of one, goes here. test/upgrade compares this with the last releases.
var addedIn = map[cluster.Format][]string{
	cluster.Format8: {
		"msetex", "setbit", "getbit", "bitcount", "bitpos", "bitop", "bitfield", "bitfield_ro",
		"pfadd", "pfcount", "pfmerge", "sort", "sort_ro", "role",
	},
}

// noteFormats gives each command of the table its LeastFormat.
func noteFormats() {
	for format, names := range addedIn {
		for _, name := range names {
			byName[name].LeastFormat = format
		}
	}
}

// CheckQueued says why a command that has passed Find cannot be part of a transaction, in a cluster of some format.
func CheckQueued(args Args, format cluster.Format) error {
	spec := LookupQueued(args[0])
	if spec.Has(Wraps) {
		o, _ := ParseOnce(args)
		if len(o.Command) > 0 {
			return CheckQueued(o.Command, format)
		}
	}
	if format < spec.LeastFormat {
		return Errorf("'%s' cannot be part of a transaction until every node is upgraded, and the cluster is at format %d", spec.Name, spec.LeastFormat)
	}
	return nil
}
