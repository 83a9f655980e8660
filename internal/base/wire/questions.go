package wire

import "github.com/spotkv/spotkv/internal/base/cluster"

// Gateways have no connections to each other. The first cell's planner passes on their questions and answers.

// Question asks the other gateways to run a command on their own connections.
type Question struct {
	// Number rises with each of the asker's questions. Heard are the gateways whose answers it has.
	Number uint64
	Words  [][]byte
	Heard  []cluster.NodeID
	// The planner fills in the Asker, and Room, which bounds the bytes of an answer.
	Asker cluster.NodeID
	Room  int
}

// Audience tells an asker which other gateways are running.
type Audience struct {
	Number   uint64
	Gateways []cluster.NodeID
}

// Answer is one gateway's reply to a Question, as a Redis server would send it.
type Answer struct {
	Asker  cluster.NodeID
	Number uint64
	Reply  []byte
	// The planner fills in From.
	From cluster.NodeID
}
