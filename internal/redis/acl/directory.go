package acl

import "sync/atomic"

// Directory has a gateway's present users. It is safe for concurrent use.
type Directory struct {
	current atomic.Pointer[Users]
	changed chan struct{}
}

// NewDirectory takes over some users.
func NewDirectory(users Users) *Directory {
	d := &Directory{changed: make(chan struct{}, 1)}
	d.current.Store(&Users{})
	d.Replace(users)
	return d
}

// Open returns the directory of a gateway that asks for no password.
func Open() *Directory { return NewDirectory(Users{Default: Owner(nil)}) }

// Current returns the same pointer until the next Replace.
func (d *Directory) Current() *Users { return d.current.Load() }

// Replace takes over other users. Calls must not overlap.
func (d *Directory) Replace(users Users) {
	for name, u := range users {
		if old := (*d.Current())[name]; old != nil {
			u.Load = old.Load
		} else {
			u.Load = new(Load)
		}
	}
	d.current.Store(&users)
	select {
	case d.changed <- struct{}{}:
	default:
	}
}

// Changed has an item after a Replace, for one reader.
func (d *Directory) Changed() <-chan struct{} { return d.changed }

// Usage is an amount of load. RequestBytes counts only the commands' words.
type Usage struct{ Commands, RequestBytes, ReplyBytes, Denials int64 }

// Load adds up a user's Usage. It has several copies, each a cache line long, so that processors seldom meet on one.
type Load [16]struct {
	figures [4]atomic.Int64
	_       [32]byte
}

// Add counts what some connection has done.
func (l *Load) Add(connection int64, u Usage) {
	stripe := &l[connection%int64(len(l))]
	for i, n := range [...]int64{u.Commands, u.RequestBytes, u.ReplyBytes, u.Denials} {
		if n != 0 {
			stripe.figures[i].Add(n)
		}
	}
}

// Total returns all that was added.
func (l *Load) Total() (u Usage) {
	for i := range l {
		for j, sum := range [...]*int64{&u.Commands, &u.RequestBytes, &u.ReplyBytes, &u.Denials} {
			*sum += l[i].figures[j].Load()
		}
	}
	return u
}
