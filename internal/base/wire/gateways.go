package wire

import (
	"reflect"
)

// BeyondGateways names something in a frame that only a node or an operator may send, or returns "".
// It goes by a list of what gateways may send, so a new kind of message is beyond them until it is added here.
func (f *Frame) BeyondGateways() string {
	switch {
	case f.From.MayBeNode() || f.Boot != 0:
		return "a node's id"
	case len(f.Shard) > 0:
		return "a replica's message"
	case len(f.Replies) > 0:
		return "a reply"
	}
	for i := range f.Requests {
		if f.Requests[i].Trail != (Trail{}) { // its reply would reach another gateway
			return "a request in another's name"
		} else if f.Requests[i].Operator {
			return "an operator's request"
		}
	}
	for _, c := range f.Control {
		if !isForGateways(c) {
			return "the message " + reflect.TypeOf(c).Elem().Name()
		}
	}
	return ""
}

// isForGateways lists the messages that change no shard or machine, and of those that can do more, the fields.
func isForGateways(c Control) bool {
	switch c := c.(type) {
	case *MapQuery, *StatusQuery, *Usage, *Question, *Answer:
		return true
	case *Ping:
		return reflect.DeepEqual(c, &Ping{Sent: c.Sent, Suspect: c.Suspect})
	case *Describe:
		return reflect.DeepEqual(c, &Describe{})
	}
	return false
}
