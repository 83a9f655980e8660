package replica

import (
	"maps"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// admissionTag starts an admission entry, and is no item's tag. Pairs of a replica id and a nonce follow.
const admissionTag = 0x7f

// admission names the incarnation that speaks for a member.
type admission struct {
	_ struct{} `cbor:",toarray"`
	// Token is the index of the entry that named Nonce. It is the incarnation's fencing token.
	Token, Nonce uint64
}

// admissions has each member's latest admission as of some log position. It is
// never changed in place, so states and copies may share it.
type admissions map[cluster.ReplicaID]admission

func isAdmission(e *raftpb.Entry) bool {
	return !isConfig(e) && len(e.Data) > 0 && e.Data[0] == admissionTag
}

func appendAdmission(entry []byte, id cluster.ReplicaID, nonce uint64) []byte {
	if len(entry) == 0 {
		entry = append(entry, admissionTag)
	}
	return codec.AppendUints(entry, uint64(id), nonce)
}

// after returns the admissions as of some further entries. One that repeats a
// member's nonce, as a new leader's may, leaves its token as it is.
func (a admissions) after(entries ...*raftpb.Entry) admissions {
	for _, e := range entries {
		if !isAdmission(e) {
			continue
		}
		for r := codec.NewReader(e.Data[1:]); r.More(); {
			if id, nonce := cluster.ReplicaID(r.Uint()), r.Uint(); a[id].Nonce != nonce {
				a = a.with(id, admission{Token: e.GetIndex(), Nonce: nonce})
			}
		}
	}
	return a
}

func (a admissions) with(id cluster.ReplicaID, latest admission) admissions {
	next := admissions{}
	maps.Copy(next, a)
	next[id] = latest
	return next
}

// within leaves out the members that a configuration has removed.
func (a admissions) within(c *cluster.Config) admissions {
	next := maps.Clone(a)
	maps.DeleteFunc(next, func(id cluster.ReplicaID, _ admission) bool { return c.Removed(id) })
	return next
}

// supersede reports whether a member has been admitted again since it got a token.
func (a admissions) supersede(id cluster.ReplicaID, token uint64) bool { return a[id].Token > token }
