package cluster

import (
	"math/bits"
	"testing"
)

func fiveVoters() Config {
	var c Config
	for id := range ReplicaID(5) {
		c.Members = append(c.Members, Member{ID: id + 1, Role: Voter})
	}
	return c
}

// Each letter is a voter: Admitted, doubtful, Waited, old, Old and waited, a copy, blank, or absent.
func tallyOf(voters string) (t Tally) {
	standings := map[rune]Standing{'d': Checked, 'W': Checked | Waited, 'o': Checked | OldDisk, 'O': Checked | OldDisk | Waited, 'r': Resuming, 'c': Checked | Copied}
	for i, letter := range voters {
		if letter == 'A' {
			t.Admitted = t.Admitted.With(i)
		} else {
			t.AddDoubtful(i, standings[letter])
		}
	}
	return t
}

func TestCarries(t *testing.T) {
	for voters, want := range map[string]bool{
		"AAA--": true, "AAd--": false, "AAW--": false, "ddddd": true, "dddd-": false, "AAdd-": false, "ddddb": false, "ddddr": false,
		"WWWW-": true, "AAWW-": true, "WWWd-": false, "WWWO-": true, "WWOO-": false, "dddoo": true, "AAooo": false, "AAOOO": false,
		"A": true, "W": false, "dd": false, "Ao": true, "oo": false, "Ab": false, "ddd": false, "Add": false, "dddd": true, "AW-": false,
		"dddcc": false, "ddddc": false, "AAddc": false, "AAdcc": false, "AAAcc": true, "dddc": false, "AAdc": true, "AAcc": false,
	} {
		c := fiveVoters()
		c.Members = c.Members[:len(voters)]
		if got := c.Carries(tallyOf(voters)); got != want {
			t.Errorf("%s carries: %t, want %t", voters, got, want)
		}
	}
}

// Until the doubtful have waited, whatever carries meets every majority in a voter that has forgotten nothing.
func TestTwoOldDisksCannotCarryAtOnce(t *testing.T) {
	for c := fiveVoters(); len(c.Members) > 0; c.Members = c.Members[1:] {
		checkTwoOldDisks(t, c)
	}
}

func checkTwoOldDisks(t *testing.T, c Config) {
	for present := range MemberSet(32) {
		for doubtful := range MemberSet(32) {
			if !c.Carries(Tally{Admitted: present &^ doubtful, Doubtful: present & doubtful}) {
				continue
			}
			for old := range MemberSet(32) {
				if old&^doubtful == 0 && bits.OnesCount16(uint16(old)) <= 2 && c.Quorum(31&^(present&^old)) {
					t.Fatalf("%05b carry, though without the old disks %05b they miss a majority", present, old)
				}
			}
		}
	}
}

// Any number of copies may lack a write, and so may two other doubtful voters.
func TestCopiesAndTwoRevertedDisksNeverHideAWrite(t *testing.T) {
	for c := fiveVoters(); len(c.Members) > 0; c.Members = c.Members[1:] {
		for sets := range 1 << 15 {
			doubtful, copies, reverted := MemberSet(sets&31), MemberSet(sets>>5&31), MemberSet(sets>>10)
			if (copies|reverted)&^doubtful != 0 || bits.OnesCount16(uint16(reverted)) > toleratedOldDisks {
				continue
			}
			carries := c.Carries(Tally{Admitted: 31 &^ doubtful, Doubtful: doubtful, Old: copies, Copies: copies})
			if carries && c.Quorum(copies|reverted) {
				t.Fatalf("%d voters carry, though the copies %05b and the reverted disks %05b are a majority", len(c.Members), copies, reverted)
			}
		}
	}
}

// The voter that a shard is parking on may have left the joint configuration, and gone on alone.
func TestTheOnlyIncomingVoterMustBeAdmitted(t *testing.T) {
	for _, tt := range []struct {
		other  Role
		voters string
		want   bool
	}{{Outgoing, "dA", false}, {Outgoing, "dd", false}, {Outgoing, "Ad", true}, {Incoming, "dA", true}} {
		c := fiveVoters()
		c.Members = c.Members[:2]
		c.Members[1].Role = tt.other
		if got := c.Carries(tallyOf(tt.voters)); got != tt.want {
			t.Errorf("%s carries while the second is %v: %t", tt.voters, tt.other, got)
		}
	}
}
