package follow

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// A BITFIELD that fails past the end of a string pads that with zeros. Some servers then tell neither their replicas nor their tracking.
// Only MONITOR shows it, which slows a master. So a cut-over uses that only on a master that has run BITFIELD, and fails if another begins to.

// paddings watches one master for those.
type paddings struct {
	// monitor is nil if the master had never run BITFIELD.
	monitor *conn
	// echoed gets the text of each ECHO that starts with nonce. ended is closed once failure is set.
	nonce   string
	echoed  chan string
	ended   chan struct{}
	failure error
}

// watchPaddings has the keys of BITFIELD commands noted among those that a tracking names, until the context ends.
func (c *comparison) watchPaddings(ctx context.Context, t *tracking) (*paddings, error) {
	monitor, err := c.from.dial(ctx, t.addr)
	if err != nil {
		return nil, err
	}
	calls, err := monitor.calls("bitfield")
	if err != nil || calls == "" {
		monitor.close()
		return &paddings{}, err
	}
	if _, err := monitor.do("MONITOR"); err != nil {
		return nil, err
	}
	c.to.tellf("%s runs BITFIELD, so it is watched by MONITOR, which slows it until the cut-over ends.", t.addr)
	monitor.patient = true
	p := &paddings{monitor: monitor, nonce: fmt.Sprintf("spotkv-%016x-", rand.Uint64()), echoed: make(chan string, 1), ended: make(chan struct{})}
	go func() {
		defer close(p.ended)
		p.failure = p.listen(ctx, t.subscription)
	}()
	return p, nil
}

func (p *paddings) listen(ctx context.Context, changed *subscription) error {
	for {
		name, argument, err := p.next()
		switch {
		case err != nil:
			return err
		case name == "bitfield" && !changed.note(key{name: argument}):
			return fmt.Errorf("the keys of %s change faster than they can be compared", p.monitor.addr)
		case name == "echo" && strings.HasPrefix(argument, p.nonce):
			select {
			case p.echoed <- argument:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

// next reads one line of MONITOR, of which it keeps only the start.
func (p *paddings) next() (name, argument string, err error) {
	const longestStart = 128 << 10 // which holds the longest key, spelt with four letters a byte
	var start []byte
	for err = bufio.ErrBufferFull; errors.Is(err, bufio.ErrBufferFull); {
		var piece []byte
		piece, err = p.monitor.in.ReadSlice('\n')
		if len(start) < longestStart {
			start = append(start, piece...)
		}
	}
	name, argument = monitored(start)
	return name, argument, err
}

// monitored returns the name, in lower case, and the first argument of the command in a line of MONITOR.
func monitored(line []byte) (name, argument string) {
	_, words, _ := bytes.Cut(line, []byte(`] "`))
	command, rest, _ := bytes.Cut(words, []byte(`" `))
	name = strings.ToLower(string(command))
	if name != "bitfield" && name != "echo" {
		return name, ""
	}
	quoted, _ := strconv.QuotedPrefix(string(rest)) // a server escapes as Go does, and a key too long for that is none of spotkv's
	argument, _ = strconv.Unquote(quoted)
	return name, argument
}

// confirm returns nil once the keys of all earlier BITFIELD commands have been noted. It uses the master's own connection.
func (p *paddings) confirm(ctx context.Context, master *conn) error {
	if p.monitor == nil {
		calls, err := master.calls("bitfield")
		if err == nil && calls != "" {
			err = fmt.Errorf("%s has begun to run BITFIELD, which the next cut-over will watch", master.addr)
		}
		return err
	}
	mark := p.nonce + strconv.FormatUint(rand.Uint64(), 16)
	if _, err := master.do("ECHO", mark); err != nil {
		return err
	}
	for timeout := time.After(answerTimeout); ; {
		select {
		case text := <-p.echoed:
			if text == mark {
				return nil
			}
		case <-p.ended:
			return p.failure
		case <-timeout:
			return p.monitor.broken(errors.New("its MONITOR has stopped"))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
