package wire

import "github.com/spotkv/spotkv/internal/base/cluster"

// A gateway whose call waits for a leader calls the roll of the shard's voters: it sends each a Request with WantPresence.
// A voter answers Leading, Present or Declined. If a majority is Present and none is Leading, the gateway
// asks one of them again with Request.EndsTerm, and that one campaigns. All of this waits for cluster.Format8.

// Presence is the rest of the answer Present. Reply.Term is the voter's term, and Reply.Index the end of its log.
type Presence struct {
	// LogTerm is the term of that last entry.
	LogTerm uint64
	// Patience is how long the leader is to get for its own answer. It grows while the shard keeps changing leaders.
	Patience cluster.Millis
}
