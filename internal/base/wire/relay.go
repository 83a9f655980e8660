package wire

import "github.com/spotkv/spotkv/internal/base/cluster"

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
}

// Wrap puts a message in the relay, and reports whether that is of a kind which may be relayed.
func (r *Relay) Wrap(c Control) bool {
	switch c := c.(type) {
	case *Report:
		r.Report = c
	case *ReportAck:
		r.ReportAck = c
	case *Order:
		r.Order = c
	case *Pace:
		r.Pace = c
	case *AtlasQuery:
		r.AtlasQuery = c
	case *AtlasNews:
		r.AtlasNews = c
	case *MapQuery:
		r.MapQuery = c
	case *MapReply:
		r.MapReply = c
	case *SetStandbys:
		r.SetStandbys = c
	case *Done:
		r.Done = c
	default:
		return false
	}
	return true
}

// Unwrap returns the message, or nil.
func (r *Relay) Unwrap() Control {
	switch {
	case r.Report != nil:
		return r.Report
	case r.ReportAck != nil:
		return r.ReportAck
	case r.Order != nil:
		return r.Order
	case r.Pace != nil:
		return r.Pace
	case r.AtlasQuery != nil:
		return r.AtlasQuery
	case r.AtlasNews != nil:
		return r.AtlasNews
	case r.MapQuery != nil:
		return r.MapQuery
	case r.MapReply != nil:
		return r.MapReply
	case r.SetStandbys != nil:
		return r.SetStandbys
	case r.Done != nil:
		return r.Done
	}
	return nil
}
