package mutants

import "testing"

// These bugs are in polls that one voter carries to the others, and in the writes that go by UDP meanwhile.
func TestCarriedPollMutants(t *testing.T) {
	t.Parallel()
	const carriedFile = "core/replica/serve/carried.go"
	stale := catcher{"core/replica", "^TestStoriesOfReadsWithCarriedPolls$/^read_behind_a_write$", "GET k: old, by a quorum read"}
	for name, m := range map[string]struct {
		catcher
		edit
	}{
		"a carrier answers for the others": {stale, edit{carriedFile, "f.Out.Request(p.Contact(), &next)", `if s := f.host.Shard(q.Shard); s != nil {
				whole = false
				own, _ := s.group.Attest(next.Poll.Bucket)
				f.sendReply(q.from, &wire.Reply{Seq: q.Seq, From: to, Status: wire.Attested, Attestation: own})
			}`}},
		"a carrier asks about other keys": {stale, edit{carriedFile, "Bucket: q.Poll.Bucket}", "Bucket: q.Poll.Bucket%wire.Buckets + 1}"}},
		"a write that was lost as a datagram is sent again": {catcher{"driver/transport", "^TestAWriteThatWasADatagramIsNeverRepeated$", "got the attempt 2 times"},
			edit{"driver/transport/datagrams.go", "; !c.shortcut.write {", "; true {"}},
		"every answer counts as the carrier's": {story("carried_polls", "1 carried, 1 with a second try"),
			edit{"core/router/call.go", "r.takeAnswer(c, cmp.Or(beyond, from), reply)", "r.takeAnswer(c, from, reply)"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.catch(t, m.edit)
		})
	}
}
