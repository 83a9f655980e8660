package mutants

import "testing"

func TestOrphanMutants(t *testing.T) {
	t.Parallel()
	for name, e := range map[string]edit{
		"a late write that minds no trace":         {"redis/command/latejobs.go", "senderIn(value) != sender", "senderIn(value) != sender && false"},
		"a transaction that leaves no trace":       {"redis/command/staged.go", "leaveTrace(x, keyspace.ParseHead(c.Key), senderIn(c.Value))", "_ = c"},
		"a late write that takes itself for young": {"redis/conn/orphans.go", "deadline-owners[i].came", "0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			catcher{"redis/conn", "^TestAnOrphanYieldsToLaterWritesOfItsJobThroughAnotherGateway$", "have left"}.catch(t, e)
		})
	}
}

func TestAShutShardThatRefusesOnlyItsOwnWriteMutant(t *testing.T) {
	t.Parallel()
	catcher{"redis/conn", "^TestAWriteThatAShutShardHasRefusedDoesNotLandBehindTheNext$", "has landed behind"}.catch(t,
		edit{"redis/command/door.go", "x.sharing != nil && x.image() == nil", "false"},
		edit{"redis/command/share.go", "err == nil && x.failsWhole(failure)", "failure != nil && false"})
}
