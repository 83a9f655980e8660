package eval

import "github.com/spotkv/spotkv/internal/base/rows"

// FeedRows is the class of the rows in which a shard keeps its changes until they are shipped. They lie at its first hash,
// behind all that an Evaluator writes there.
const FeedRows = 5

// Captured is what one request has done, as the Records of a change.Change.
//
// A record often ends with the same bytes as its key's row. Those are left out of Records, so that they are logged only once.
type Captured struct {
	Records []byte
	Tails   []Tail
}

// Tail is bytes that belong at an offset of Captured.Records. They are the last of a row's value.
type Tail struct {
	At, Len int
	Row     rows.Change
}

// Bytes returns them.
func (t *Tail) Bytes() []byte { return t.Row.Value[len(t.Row.Value)-t.Len:] }

// Len returns the length of the records with their tails.
func (c *Captured) Len() int {
	n := len(c.Records)
	for i := range c.Tails {
		n += c.Tails[i].Len
	}
	return n
}

// Whole returns the records with their tails.
func (c *Captured) Whole() []byte {
	whole, done := make([]byte, 0, c.Len()), 0
	for _, t := range c.Tails {
		whole = append(append(whole, c.Records[done:t.At]...), t.Bytes()...)
		done = t.At
	}
	return append(whole, c.Records[done:]...)
}
