package command

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
)

// This file has the setting notify-keyspace-events, which each shard keeps, and the way of events into an exchange.

// EventKinds is that setting, with a bit for each of eventLetters.
type EventKinds uint16

const eventLetters = "g$lshzxetdnKE"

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
	byKey
	byEvent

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

// SetEventKinds changes it in every shard. All those of one root have one exchange, since a child inherits its parent's.
func (k Keyspace) SetEventKinds(kinds EventKinds) error {
	var last cluster.HashRange
	set := func(shard cluster.Range) error {
		exchange := exchangeTags[k.Map().Root(shard.Shard)%Exchanges]
		_, err := k.Ask(shard.HashRange, true, Args{[]byte("_notify"), strconv.AppendUint(nil, uint64(kinds), 10), exchange})
		return err
	}
	if err := k.eachShard(func(shard cluster.Range) error {
		if shard.First == 0 {
			last = shard.HashRange
			return nil
		}
		return set(shard)
	}); err != nil {
		return err
	}
	return cluster.Cover(k.Map, last, set)
}

// tellEventKinds is "_notifying".
func tellEventKinds(x *request, _ Args) error { return x.integer(int64(x.Notify)) }

// setEventKinds is "_notify kinds exchange".
func setEventKinds(x *request, args Args) error {
	kinds, err := parseInt(args[1])
	if x.Format < cluster.Format6 {
		return ErrOldNodes
	}
	x.Notifying = EventKinds(kinds).through(args[2])
	return cmp.Or(err, x.ok())
}

// SettingOf returns what SetEventKinds leaves in the shards of some root.
func (k EventKinds) SettingOf(root cluster.ShardID) *eval.Notifying {
	return k.through(exchangeTags[root%Exchanges])
}

func (k EventKinds) through(exchange []byte) *eval.Notifying {
	return &eval.Notifying{Kinds: uint16(k), To: cluster.Hash(exchange), Body: Body(Args{[]byte("_events"), exchange})}
}

// isEventChannel reports whether events may be published on a channel. They come through any exchange.
func isEventChannel(name string) bool {
	return strings.HasPrefix(name, "__keyspace@") || strings.HasPrefix(name, "__keyevent@")
}
