package mutants

import "testing"

// These bugs need a series of faults too exact for chance, so each names the story of TestOneVoice that must catch it.
var voiceMutants = []struct {
	name, story, caughtBy string
	edits                 []edit
}{
	{"no fence", "woken_beside_its_twin", notLinearizable, []edit{
		{"core/membership/admissions.go", "return a[id].Token > token", "return false"},
	}},
	{"a fence that waits for its entry to be applied", "woken_beside_its_twin", notLinearizable + "|replicas applied different entries at one index", []edit{
		{"core/replica/doubt.go", "!v.admissions.Supersede(m.From, m.Token)", "!v.r.state.Admissions.Supersede(m.From, m.Token)"},
	}},
	{"admitting a twin that cannot be admitted", "twin_before_the_leader_knows", "a twin silenced a voter that its shard needs", []edit{
		{"core/replica/admission.go", "f.Admission.Probe != 0 && l.holds(f.Admission.Probe)", "f.Admission.Probe != 0"},
	}},
	{"no wait for the fifth voter", "two_old_disks", notLinearizable, []edit{
		{"core/replica/doubt.go", " && v.r.MayGiveUpOnAbsent() {", " {"},
	}},
	{"a clean stop that is forgotten", "a_clean_stop_of_all", "waited for good for one voter", []edit{
		{"core/node/inquiry.go", "if id.Stop != nil && id.Stop.Mark.HeldBy(contents.Log) {", "if false {"},
	}},
	{"witnesses that remember nothing", "three_old_disks", notLinearizable, []edit{
		{"core/node/witness.go", "return earlier", "return 0"},
	}},
	{"a mark that vouches for any disk of its run", "old_disk_under_the_mark", notLinearizable, []edit{
		{"core/replica/wal/marks.go", " && rec.Hard.Commit >= m.Batch", ""},
	}},
	{"a stop record that is granted twice", "stop_record_used_twice", notLinearizable, []edit{
		{"core/node/witness.go", "claim.Batch <= max(last.Batch, t.Floor)", "claim.Batch < max(last.Batch, t.Floor)"},
	}},
	{"never resuming", "third_of_three_restarts", "a restart on an intact disk left a needed voter in doubt", []edit{
		{"core/replica/resume.go", "!slices.Contains(last.Lineages, lineage) ||", "true ||"},
	}},
	{"parking with no tie-breaker", "parking_on_a_dying_machine", "a shard parked on a dead machine", []edit{
		{"core/membership/next.go", "i == tieBreaker && staying == 2", "i == tieBreaker && false"},
	}},
}

func TestVoiceMutants(t *testing.T) {
	t.Parallel()
	for _, m := range voiceMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			if overlay := writeOverlay(t, m.edits); *plant {
				catchInTest(t, overlay, m.caughtBy, "-run", "TestOneVoice/standbys/"+m.story)
			}
		})
	}
}
