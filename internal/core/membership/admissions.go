package membership

import (
	"maps"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// Admission names the incarnation that speaks for a member.
type Admission struct {
	_ struct{} `cbor:",toarray"`
	// Token is the index of the entry that named Nonce. It is the incarnation's fencing token.
	Token, Nonce uint64
}

// Admissions has each member's latest Admission as of some log position. It is
// never changed in place, so states and copies may share it.
type Admissions map[cluster.ReplicaID]Admission

// After returns the admissions as of some further entries. One that repeats a
// member's nonce, as a new leader's may, leaves its token as it is.
func (a Admissions) After(entries ...*raftpb.Entry) Admissions {
	for _, e := range entries {
		if !entry.IsAdmission(e) {
			continue
		}
		entry.ReadAdmissions(e.Data, func(id cluster.ReplicaID, nonce uint64) {
			if a[id].Nonce != nonce {
				a = a.With(id, Admission{Token: e.GetIndex(), Nonce: nonce})
			}
		})
	}
	return a
}

// With returns the admissions with one member's replaced.
func (a Admissions) With(id cluster.ReplicaID, latest Admission) Admissions {
	next := Admissions{}
	maps.Copy(next, a)
	next[id] = latest
	return next
}

// Within leaves out the members that a configuration has removed.
func (a Admissions) Within(c *cluster.Config) Admissions {
	next := maps.Clone(a)
	maps.DeleteFunc(next, func(id cluster.ReplicaID, _ Admission) bool { return c.Removed(id) })
	return next
}

// Supersede reports whether a member has been admitted again since it got a token.
func (a Admissions) Supersede(id cluster.ReplicaID, token uint64) bool { return a[id].Token > token }

// Latest returns the highest token.
func (a Admissions) Latest() (token uint64) {
	for _, admitted := range a {
		token = max(token, admitted.Token)
	}
	return token
}
