package wire

import (
	"reflect"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// Control is a pointer to one of the types in controlTypes. These messages are
// off the requests' path, so they are CBOR. One of a kind that this build does
// not know decodes as nil.
type Control any

// controlTypes gives each type its number on the wire. Add only at the end.
var controlTypes = []Control{
	(*Ping)(nil), (*Pong)(nil), (*Suspect)(nil), (*Machines)(nil), (*Join)(nil), (*Welcome)(nil),
	(*AtlasQuery)(nil), (*AtlasNews)(nil),
	(*Report)(nil), (*ReportAck)(nil), (*Order)(nil), (*Fetch)(nil),
	(*MapQuery)(nil), (*MapReply)(nil),
	(*Describe)(nil), (*Description)(nil), (*Create)(nil), (*StatusQuery)(nil), (*CellStatus)(nil),
	(*Drain)(nil), (*Fence)(nil), (*Inspect)(nil), (*Inspection)(nil), (*Rebuild)(nil), (*Done)(nil),
	(*Progress)(nil), (*Recollection)(nil), (*Claim)(nil), (*ClaimReply)(nil),
	(*Pace)(nil), (*SetStandbys)(nil),
	(*Errand)(nil), (*Relay)(nil),
	(*trustClocks)(nil),
	(*SetGrowth)(nil),
	(*Usage)(nil),
	(*GuestQuery)(nil), (*Guests)(nil), (*Tidings)(nil), (*Ruling)(nil),
	(*Question)(nil), (*Audience)(nil), (*Answer)(nil),
	(*Retire)(nil),
}

var controlNumbers = func() map[reflect.Type]uint64 {
	numbers := map[reflect.Type]uint64{}
	for i, c := range controlTypes {
		numbers[reflect.TypeOf(c)] = uint64(i)
	}
	return numbers
}()

func appendControl(c *Control, dst []byte) []byte {
	number, ok := controlNumbers[reflect.TypeOf(*c)]
	if !ok {
		panic("not a control message: " + reflect.TypeOf(*c).String())
	}
	return codec.AppendBytes(codec.AppendUints(dst, number), codec.Marshal(*c))
}

func readControl(c *Control, r *codec.Reader) {
	number, body := r.Uint(), r.Bytes()
	if number >= uint64(len(controlTypes)) {
		return
	}
	*c = reflect.New(reflect.TypeOf(controlTypes[number]).Elem()).Interface()
	if codec.Unmarshal(body, *c) != nil {
		r.Fail()
	}
}
