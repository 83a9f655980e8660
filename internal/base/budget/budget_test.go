package budget

import "testing"

func TestReservationsLeaveRoomInTheHeap(t *testing.T) {
	for _, memory := range []int{64 << 20, 256 << 20, 1000 << 20, 64 << 30} {
		n := ForNode(memory)
		if sum := n.BlockCache + n.Heap; sum > memory {
			t.Errorf("a node of %d bytes spends %d", memory, sum)
		}
		sum := n.Log + n.RowCache + int(n.Waiting+n.Unsaved+n.Remembered) + n.Evaluation + n.Receive + n.Inbox + n.Send
		if most := n.Heap * 7 / 8; sum > most {
			t.Errorf("a node of %d bytes reserves %d of its heap, want at most %d", memory, sum, most)
		}
		g := ForGateway(memory)
		sum = g.Connections + int(g.Commands) + g.Receive + g.Inbox + g.Send
		if most := min(g.Heap, memory) * 7 / 8; sum > most {
			t.Errorf("a gateway of %d bytes reserves %d, want at most %d", memory, sum, most)
		}
	}
}

func TestLargeItemsLeaveRoomForSmallOnes(t *testing.T) {
	const limit, large = Limit(16 << 20), 4 << 20
	used := 0
	for limit.Admits(used, large) {
		used += large
	}
	if used == 0 || !limit.Admits(used, SmallBytes) {
		t.Errorf("large items took %d of %d, want some and room for small ones", used, limit)
	}
	if limit.Admits(int(limit), 1) {
		t.Error("a full reservation admits more")
	}
	if !limit.Admits(0, 2*int(limit)) {
		t.Error("an empty reservation refuses an item larger than itself")
	}
}
