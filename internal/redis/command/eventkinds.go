package command

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
)

// This file has the setting notify-keyspace-events, which each shard keeps, and the way of events into an exchange.

// EventKinds is that setting, with a bit for each of eventLetters.
type EventKinds uint16

const eventLetters = "g$lshzxetdnKE"

// The bits of the setting. ByKey and ByEvent are the letters K and E, which choose the channels.
const (
	genericEvents EventKinds = 1 << iota
	stringEvents
	listEvents
	setEvents
	hashEvents
	sortedSetEvents
	expiredEvents
	_ // nothing is evicted
	streamEvents
	_ // there are no modules
	newKeyEvents
	ByKey
	ByEvent

	// allEvents is the letter A.
	allEvents = newKeyEvents - 1
)

// ParseEventKinds reads the setting.
func ParseEventKinds(letters []byte) (kinds EventKinds, err error) {
	const failed = "CONFIG SET failed (possibly related to argument 'notify-keyspace-events') - "
	for _, letter := range letters {
		switch at := strings.IndexByte(eventLetters, letter); {
		case at >= 0:
			kinds |= 1 << at
		case letter == 'A':
			kinds |= allEvents
		case letter == 'm':
			return 0, Errorf(failed + "spotkv has no events for missing keys")
		default:
			return 0, Errorf(failed + "Invalid event class character. Use 'Ag$lshzxeKEtmdn'.")
		}
	}
	return kinds, nil
}

func (k EventKinds) String() string {
	var letters []byte
	if k&allEvents == allEvents {
		letters, k = append(letters, 'A'), k&^allEvents
	}
	for at := range eventLetters {
		if k&(1<<at) != 0 {
			letters = append(letters, eventLetters[at])
		}
	}
	return string(letters)
}

// EventKinds returns the setting, as the shard has it that gets it last.
func (k Keyspace) EventKinds() (EventKinds, error) {
	v, err := k.Ask(cluster.Point(0), false, Words("_notifying"))
	return EventKinds(v.Int), err
}

// SetEventKinds changes it in every shard. Of several callers at once, the one that is last at the first shard wins:
// each ends only when it has brought the others in line with that shard, and finds it unchanged.
func (k Keyspace) SetEventKinds(kinds EventKinds) error {
	first, err := k.setOtherShards(kinds)
	if err == nil {
		err = cluster.Cover(k.Map, first, func(shard cluster.Range) error { return k.setShard(shard, kinds) })
	}
	for settled := false; err == nil && !settled; {
		spread := kinds
		if _, err = k.setOtherShards(spread); err == nil {
			kinds, err = k.EventKinds()
			settled = kinds == spread
		}
	}
	return err
}

// setOtherShards leaves the first shard out, and returns its hashes.
func (k Keyspace) setOtherShards(kinds EventKinds) (first cluster.HashRange, err error) {
	err = k.eachShard(func(shard cluster.Range) error {
		if shard.First == 0 {
			first = shard.HashRange
			return nil
		}
		return k.setShard(shard, kinds)
	})
	return first, err
}

// setShard gives all shards of one root one exchange, since a child inherits its parent's.
func (k Keyspace) setShard(shard cluster.Range, kinds EventKinds) error {
	exchange := ExchangeTags[k.Map().Root(shard.Shard)%Exchanges]
	_, err := k.Ask(shard.HashRange, true, Args{[]byte("_notify"), strconv.AppendUint(nil, uint64(kinds), 10), exchange})
	return err
}

// tellEventKinds is "_notifying".
func tellEventKinds(x *Request, _ Args) error { return x.Integer(int64(x.Notify)) }

// setEventKinds is "_notify kinds exchange".
func setEventKinds(x *Request, args Args) error {
	kinds, err := parseInt(args[1])
	x.Notifying = EventKinds(kinds).through(args[2])
	return cmp.Or(err, BeginArming(x, EventKinds(kinds)&^EventKinds(x.Notify)), x.OK())
}

// SettingOf returns what SetEventKinds leaves in the shards of some root.
func (k EventKinds) SettingOf(root cluster.ShardID) *eval.Notifying {
	return k.through(ExchangeTags[root%Exchanges])
}

func (k EventKinds) through(exchange []byte) *eval.Notifying {
	return &eval.Notifying{Kinds: uint16(k), To: cluster.Hash(exchange), Body: Body(Args{[]byte("_events"), exchange})}
}

// MayHaveEvents reports whether a subscriber of the topic could get any.
func (t Topic) MayHaveEvents() bool {
	wild := strings.IndexAny(t.Name, `*?[\`)
	return isEventChannel(t.Name) || (t.Kind == Pattern && wild >= 0 && slices.ContainsFunc(eventPrefixes, func(prefix string) bool {
		return strings.HasPrefix(prefix, t.Name[:wild])
	}))
}

var eventPrefixes = []string{"__keyspace@", "__keyevent@"}

// isEventChannel reports whether events may be published on a channel. They come through any exchange.
func isEventChannel(name string) bool {
	return slices.ContainsFunc(eventPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}
