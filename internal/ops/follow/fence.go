package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// A command that was sent to a server may arrive at any later time, unless its connection is ended there. So a cut-over
// names its connections after its turn, then confirms in the home that it has the turn, then ends the connections of
// earlier turns, and only then changes the setting. No earlier raising or lifting can land after that.

const (
	// The fence has a server wait for more replicas than it has. Unlike CLIENT PAUSE, that refuses writes, and does not put them off.
	// It is added to the setting, so any run can tell what that was.
	fenceSetting, fenceHeight = "min-replicas-to-write", 999
	// lagSetting turns the fence off if it is zero.
	lagSetting = "min-replicas-max-lag"
)

// ErrNoFence means that the source's writes could not be stopped.
var ErrNoFence = errors.New("the source's writes cannot be stopped from here")

// fence stops the writes of a source's masters, and of every server that could replace one or take over its slots.
type fence struct {
	from  Source
	turn  *turn
	posts []post
}

// post is one server of a fence. Its spare connection outlasts an interruption, and has nothing on its way.
type post struct {
	*server
	spare *conn
}

// guard returns the operator's own setting, and whether a fence stands on it.
func (c *conn) guard() (own int64, fenced bool, err error) {
	text, err := c.setting(fenceSetting)
	return number(text) % fenceHeight, number(text) >= fenceHeight, err
}

// setFence raises or lowers it, once the connections of turns before some other are gone.
func (f *fence) setFence(c *conn, before uint64, up bool) error {
	self, err := c.do("CLIENT", "ID")
	if err != nil {
		return err
	}
	clients, err := c.do("CLIENT", "LIST", "TYPE", "normal")
	for line := range strings.Lines(string(clients.Text)) {
		var id, turn uint64
		_, name, _ := strings.Cut(line, " name="+f.namePrefix())
		first, _, _ := strings.Cut(line, " ")
		if n, _ := fmt.Sscanf(first+" "+name, "id=%d %d", &id, &turn); n == 2 && err == nil && turn < before && int64(id) != self.Int {
			_, err = c.do("CLIENT", "KILL", "ID", strconv.FormatUint(id, 10))
		}
	}
	if err != nil {
		return err
	}
	value, fenced, err := c.guard()
	if up {
		value += fenceHeight
	}
	if err == nil && fenced != up {
		_, err = c.do("CONFIG", "SET", fenceSetting, strconv.FormatInt(value, 10))
	}
	if err == nil && !up { // this run or another may have saved the fence. A server that refuses could not
		if _, err := c.do("CONFIG", "REWRITE"); errors.Is(err, errLink) {
			return err
		}
	}
	return err
}

func (f *fence) namePrefix() string { return fmt.Sprintf("spotkv-cut-over-%d-", f.turn.job) }

func (f *fence) sign(c *conn) error {
	_, err := c.do("CLIENT", "SETNAME", fmt.Sprint(f.namePrefix(), f.turn.number))
	return err
}

// dialSpare returns a signed connection, which the caller must close.
func (f *fence) dialSpare(ctx context.Context, addr string) (*conn, error) {
	c, err := f.from.dial(context.WithoutCancel(ctx), addr)
	if err != nil {
		return nil, err
	} else if err := f.sign(c); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (f *fence) close() {
	for _, p := range f.posts {
		p.spare.close()
	}
}

// atOnce does something for each of some items, and returns their errors.
func atOnce[T any](items []T, do func(T) error) []error {
	var group sync.WaitGroup
	failures := make([]error, len(items))
	for i, item := range items {
		group.Go(func() { failures[i] = do(item) })
	}
	group.Wait()
	return failures
}

// survey returns the servers to be fenced, and changes none. It fails unless all that the source takes for alive can be.
func (f *fence) survey(ctx context.Context, families []*family) (servers []*server, err error) {
	var add func(addr string, belongs func(*server) bool)
	add = func(addr string, belongs func(*server) bool) {
		if err != nil || slices.ContainsFunc(servers, func(s *server) bool { return s.addr == addr && belongs(s) }) {
			return
		}
		var s *server
		if s, err = f.from.visit(ctx, addr); err != nil || !belongs(s) {
			err = cmp.Or(err, fmt.Errorf("the source lists %s, but what answers there lacks its data", addr))
			return
		} else if slices.ContainsFunc(servers, func(other *server) bool { return other.process == s.process }) {
			s.close()
			return
		}
		servers, err = append(servers, s), s.checkFenceable()
		for _, n := range s.nodes {
			if s.clustered && !n.failed {
				add(n.addr, func(other *server) bool { return other.own.id == n.id })
			}
		}
		for i := 0; i < len(s.replicas) && !s.clustered; i++ {
			add(s.replicas[i], func(other *server) bool { return other.history == s.history })
		}
	}
	for _, family := range families {
		for _, addr := range slices.Concat([]string{family.master.addr}, family.part.Addrs, f.from.Addrs) {
			if s := family.servers[addr]; s != nil && family.has(s) {
				add(addr, func(other *server) bool { return other.process == s.process })
			}
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoFence, err)
	}
	return servers, nil
}

func (c *conn) checkFenceable() error {
	if lag, err := c.setting(lagSetting); err != nil || lag == "0" {
		return cmp.Or(err, fmt.Errorf("%s has %s 0", c.addr, lagSetting))
	}
	_, err := c.do("CLIENT", "KILL", "ADDR", "nobody:0") // which a lifting needs
	return err
}

// probe returns an error if a lasting fence could not be raised.
func (f *fence) probe(ctx context.Context, families []*family) error {
	servers, err := f.survey(ctx, families)
	if err != nil {
		return err
	}
	var addrs []string
	for _, s := range servers {
		addrs = append(addrs, s.addr)
	}
	_, err = f.from.persist(ctx, addrs)
	return err
}

// enlist takes the turn, and records the servers before any is changed.
func (f *fence) enlist(ctx context.Context, families []*family) error {
	servers, err := f.survey(ctx, families)
	if err != nil {
		return err
	}
	fenced := slices.Clone(f.turn.Fenced)
	for _, s := range servers {
		spare, err := f.dialSpare(ctx, s.addr)
		if err == nil {
			f.posts, fenced, err = append(f.posts, post{s, spare}), append(fenced, s.addr), f.sign(s.conn)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrNoFence, err)
		}
	}
	slices.Sort(fenced)
	return f.turn.write(ctx, slices.Compact(fenced), nil)
}

func (f *fence) raise() error {
	if err := cmp.Or(atOnce(f.posts, func(p post) error { return f.setFence(p.conn, f.turn.number, true) })...); err != nil {
		return fmt.Errorf("%w: %w", ErrNoFence, err)
	}
	return nil
}

// check returns an error unless every server that the source has now is fenced.
func (f *fence) check(ctx context.Context, families []*family) error {
	servers, err := f.survey(ctx, families)
	for _, s := range servers {
		if _, fenced, err := s.guard(); err != nil || !fenced {
			return cmp.Or(err, fmt.Errorf("%s takes writes again", s.addr))
		}
	}
	return err
}

// lift lowers the fence at every server of the record. The caller must know that no decision of this turn can land.
// A spare connection needs no word from the home, since a later turn would have ended it. A new one is used only after confirm.
func (f *fence) lift(ctx context.Context, confirm func() error) error {
	spares := map[string]*conn{}
	if f.turn.Turn == f.turn.number {
		for _, p := range f.posts {
			spares[p.addr] = p.spare
		}
	}
	var confirming sync.Mutex
	var refusal error
	failures := atOnce(f.turn.Fenced, func(addr string) error {
		if c := spares[addr]; c != nil && f.setFence(c, f.turn.number+1, false) == nil {
			return nil
		}
		c, err := f.dialSpare(ctx, addr)
		if err == nil {
			defer c.close()
			if confirming.Lock(); refusal == nil {
				refusal = confirm()
			}
			err = refusal
			confirming.Unlock()
		}
		if err == nil {
			err = f.setFence(c, f.turn.number+1, false)
		}
		if err != nil {
			return fmt.Errorf("%s may still refuse writes, until this is run again or its %s is lowered by %d: %w", addr, fenceSetting, fenceHeight, err)
		}
		return nil
	})
	if errors.Is(refusal, errOvertaken) || errors.Is(refusal, errDecided) {
		return refusal
	}
	return errors.Join(failures...)
}
