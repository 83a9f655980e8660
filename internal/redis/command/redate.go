package command

import (
	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file lets tools read a shard's clock, and move the dates of entries and records after the wall clocks have been stepped.

func init() { RegisterHidden("_clock", 1, 0, KeyRange{}, tellClock) }

// ClockArgs is a read that replies with a shard's running time and its eval.Call.Lead. It needs cluster format 9.
func ClockArgs() Args { return Words("_clock") }

// tellClock is "_clock".
func tellClock(x *Request, _ Args) error {
	x.Out = resp.AppendArray(x.Out, 2)
	if err := x.Integer(int64(x.Now)); err != nil {
		return err
	}
	return x.Integer(int64(x.Lead))
}

// Redate adds to every date of an entry.
func (e *Entry) Redate(by cluster.Millis) { e.shift(by) }

// RedatedRecords returns a change's records with something added to every date in them.
func RedatedRecords(c *change.Change, by cluster.Millis) ([]byte, error) {
	records := make([]byte, 0, len(c.Records))
	err := c.EachRecord(func(r *change.Record) (err error) {
		r.Expiry = keyspace.Shifted(r.Expiry, by)
		switch r.Kind {
		case change.Entire:
			r.Body, err = redatedEntry(r.Body, by)
		case change.Edited:
			r.Body, err = redatedEdits(r, by)
		default:
		}
		records = change.AppendRecord(records, r)
		return err
	})
	return records, err
}

func redatedEntry(encoded []byte, by cluster.Millis) ([]byte, error) {
	e, err := DecodeEntry(encoded)
	if err != nil {
		return nil, err
	}
	e.shift(by)
	return e.Append(nil), nil
}

// dateIn returns the word of an edit that is a date, or nil.
func dateIn(edit Args) *[]byte {
	const afterDelivery = 4 // RETRYCOUNT count FORCE JUSTID
	switch {
	case Is(edit[0], "hpexpireat") && len(edit) > 2:
		return &edit[2]
	case Is(edit[0], "xclaim") && len(edit) > afterDelivery:
		return &edit[len(edit)-1-afterDelivery]
	}
	return nil
}

func redatedEdits(r *change.Record, by cluster.Millis) (body []byte, err error) {
	edits, err := EditsOf(r)
	for _, args := range edits {
		if word := dateIn(args); word != nil {
			date, _ := resp.ParseInt(*word)
			*word = keyspace.Number(keyspace.Shifted(cluster.Millis(date), by))
		}
		body = Append(body, args...)
	}
	return body, err
}
