package wire

import (
	"reflect"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Relay goes between a node and its planner through a third node, while the link between the two is broken.
// It carries one of their messages. With none, it shows that the way is open.
type Relay struct {
	From cluster.NodeID `cbor:"1,keyasint"`
	To   cluster.NodeID `cbor:"2,keyasint"`
	// Probe asks for an empty Relay in return.
	Probe bool `cbor:"3,keyasint,omitempty"`

	Report     *Report     `cbor:"4,keyasint,omitempty"`
	ReportAck  *ReportAck  `cbor:"5,keyasint,omitempty"`
	Order      *Order      `cbor:"6,keyasint,omitempty"`
	Pace       *Pace       `cbor:"7,keyasint,omitempty"`
	AtlasQuery *AtlasQuery `cbor:"8,keyasint,omitempty"`
	AtlasNews  *AtlasNews  `cbor:"9,keyasint,omitempty"`

	// Drain is from an operator who cannot reach the node, and gets no answer.
	Drain *Drain `cbor:"20,keyasint,omitempty"`
	// Applicant is a new machine, which a seed refers straight to the node that chooses its cell.
	Applicant *cluster.Machine `cbor:"21,keyasint,omitempty"`

	// These are the questions of an operator who cannot reach a planner, and their answers, which go back the same way.
	MapQuery    *MapQuery    `cbor:"30,keyasint,omitempty"`
	MapReply    *MapReply    `cbor:"31,keyasint,omitempty"`
	SetStandbys *SetStandbys `cbor:"32,keyasint,omitempty"`
	Done        *Done        `cbor:"33,keyasint,omitempty"`
	SetGrowth   *SetGrowth   `cbor:"34,keyasint,omitempty"`
	Retire      *Retire      `cbor:"35,keyasint,omitempty"`
}

// slots returns a pointer to each field that Wrap and Unwrap use.
func (r *Relay) slots() []any {
	return []any{&r.Report, &r.ReportAck, &r.Order, &r.Pace, &r.AtlasQuery, &r.AtlasNews, &r.MapQuery, &r.MapReply, &r.SetStandbys, &r.SetGrowth, &r.Done, &r.Retire}
}

// Wrap puts a message in the relay, and reports whether that is of a kind which may be relayed.
func (r *Relay) Wrap(c Control) bool {
	for _, slot := range r.slots() {
		if field := reflect.ValueOf(slot).Elem(); field.Type() == reflect.TypeOf(c) {
			field.Set(reflect.ValueOf(c))
			return true
		}
	}
	return false
}

// Unwrap returns the message, or nil.
func (r *Relay) Unwrap() Control {
	for _, slot := range r.slots() {
		if field := reflect.ValueOf(slot).Elem(); !field.IsNil() {
			return field.Interface()
		}
	}
	return nil
}
