package follow

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	eventPrefix = "__keyevent@"
	// maxChangedBytes bounds the keys that wait to be copied, each of which counts changedKeyBytes beyond its name.
	maxChangedBytes, changedKeyBytes = 512 << 20, 64
)

// listener follows a part by copying every key, and again each that a keyspace event names.
// Events that are sent while it is not listening are lost, so every link starts over.
type listener struct {
	*tracker
	sink *sink
}

// follow is a method.
func (l *listener) follow(ctx context.Context, master *server) error {
	// A managed server may refuse CONFIG. Its first write then shows whether events come.
	kinds, err := master.setting("notify-keyspace-events")
	unsure := err != nil
	if !unsure && (!strings.Contains(kinds, "E") || !strings.Contains(kinds, "A")) {
		return fmt.Errorf("%s must have E and A in notify-keyspace-events, as must its replicas", master.addr)
	}
	if err := l.forget(ctx, master.history); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		c, err := l.From.dial(ctx, master.addr)
		if err != nil {
			return err
		} else if _, err := c.do("PSUBSCRIBE", eventPrefix+"*"); err != nil {
			return err
		}
		events := newSubscription(c)
		group.Go(events.listen)
		return l.copy(ctx, master.conn, events, unsure)
	})
	return group.Wait()
}

func (l *listener) copy(ctx context.Context, master *conn, events *subscription, unsure bool) error {
	l.sink = l.newSink(l.sink.position)
	slots, admit := slotSet(l.part().Slots), l.admit()
	load := func(keys []key) error {
		return master.dump(slices.DeleteFunc(keys, func(k key) bool { return !slots.Has(k.slot()) }), func(_ key, e *command.Entry) error { return l.sink.load(ctx, e) })
	}
	first, err := master.standing()
	if err != nil {
		return err
	}
	err = l.sink.replace(ctx, ingest.Wiped{DB: command.Databases, Slots: slots}, func() error {
		return master.scan(func(keys []key) error {
			keys = slices.DeleteFunc(keys, func(k key) bool { return !admit(k) })
			return load(append(keys, events.take(maxChangedBytes/8)...))
		})
	})
	for ; err == nil; err = pause(ctx, roundPause) {
		before, err := master.standing()
		if err != nil {
			return err
		} else if err := events.catchUp(ctx); err != nil {
			return err
		} else if unsure && before.changes > first.changes && !events.heard.Load() {
			return fmt.Errorf("%s takes writes, and sends no events: it must have E and A in notify-keyspace-events", master.addr)
		} else if err := load(events.take(0)); err != nil {
			return err
		} else if err := l.sink.flush(ctx); err != nil {
			return err
		}
		l.update(func(p *Part) { p.Copied, p.History, p.Offset = true, before.history, before.mark(true) })
	}
	return err
}

// subscription gathers the keys that events name.
type subscription struct {
	*conn
	pongs chan struct{}
	heard atomic.Bool

	mu      sync.Mutex
	changed map[key]struct{}
	bytes   int
}

func newSubscription(c *conn) *subscription {
	return &subscription{conn: c, changed: map[key]struct{}{}, pongs: make(chan struct{}, 1)}
}

func (s *subscription) notePong() {
	select {
	case s.pongs <- struct{}{}:
	default:
	}
}

func (s *subscription) listen() error {
	for s.patient = true; ; {
		v, err := s.receive()
		if err != nil {
			return err
		} else if len(v.Items) != 4 {
			s.notePong()
			continue
		}
		s.heard.Store(true)
		name, _, _ := strings.Cut(strings.TrimPrefix(string(v.Items[2].Text), eventPrefix), "_")
		db, err := command.ParseDB([]byte(name))
		if err != nil {
			return fmt.Errorf("database %.16s %w: %w", name, ErrUnsupported, err)
		} else if !s.note(key{db, string(v.Items[3].Text)}) {
			return errors.New("the source's keys change faster than they can be copied")
		}
	}
}

// note reports whether there was room.
func (s *subscription) note(k key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, has := s.changed[k]; !has {
		s.changed[k], s.bytes = struct{}{}, s.bytes+len(k.name)+changedKeyBytes
	}
	return s.bytes <= maxChangedBytes
}

// take returns the keys that were named since it last did, unless they count less than some bytes.
func (s *subscription) take(atLeast int) (keys []key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes >= atLeast {
		keys, s.changed, s.bytes = slices.Collect(maps.Keys(s.changed)), map[key]struct{}{}, 0
	}
	return keys
}

// catchUp returns once the events of all earlier writes have been noted.
func (s *subscription) catchUp(ctx context.Context) error {
	if err := s.send(resp.AppendCommand(nil, "PING")); err != nil {
		return err
	}
	select {
	case <-s.pongs:
		return nil
	case <-time.After(answerTimeout):
		return s.broken(errors.New("its events have stopped"))
	case <-ctx.Done():
		return ctx.Err()
	}
}
