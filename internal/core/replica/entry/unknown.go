package entry

import "go.etcd.io/raft/v3/raftpb"

// IsUnknown reports whether an entry has an item that this build cannot read. Entries
// have passed their checksums by now, so that is a later release's work, and no damage.
func IsUnknown(e *raftpb.Entry) bool {
	return !IsConfig(e) && !IsAdmission(e) && ReadChanges(e.Data, Visitor{}) != nil
}
