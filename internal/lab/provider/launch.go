package provider

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spotkv/spotkv/internal/lab/provider/network"
)

// ServeArgs are the arguments with which Options.Binary must call Serve.
var ServeArgs = []string{"sim", "provider"}

// order is what the provider reads from its standard input. It stops when that
// closes, which happens however its parent ends.
type order struct {
	Options
	// Doors are the addresses of the listeners it inherits: each gateway's, and then that of ClusterPort. The porter's socket follows them.
	Doors    []string
	Isolated bool
}

// note is a line of the provider's standard output.
type note struct {
	Text    string `json:",omitempty"`
	Started bool   `json:",omitempty"`
	// Failed says why it stopped, and Refused that the network was the cause.
	Failed  string `json:",omitempty"`
	Refused bool   `json:",omitempty"`
}

var errRefused = errors.New("network namespaces are not allowed here")

// Sim is a running provider, seen from the process that launched it.
type Sim struct {
	*Client
	// Gateways are their addresses on the host.
	Gateways []string
	// ClusterAddr is that of Options.ClusterPort, if there is one.
	ClusterAddr string
	// Unshaped says why the machines run on plain loopback. It is empty if they do not.
	Unshaped string

	lock  *os.File
	stdin io.Closer
	done  chan struct{}
	err   error // set before done is closed
}

// Launch starts a provider, and returns once its cluster exists. Whatever the
// provider has to tell, now or later, goes to say.
func Launch(ctx context.Context, opts Options, say func(string)) (_ *Sim, err error) {
	if opts.Dir, err = filepath.Abs(opts.Dir); err != nil {
		return nil, err
	}
	s := &Sim{}
	if s.lock, err = lockDir(opts.Dir); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.lock.Close()
		}
	}()
	var ports []int
	for _, m := range opts.Machines {
		if m.Role == Gateway {
			ports, opts.Port = append(ports, opts.Port), 0
		}
	}
	gateways := len(ports)
	if opts.ClusterPort != nil {
		ports = append(ports, int(*opts.ClusterPort))
	}
	var doors []*os.File
	var addrs []string
	for _, port := range ports {
		d, err := newDoor(port)
		if err != nil {
			return nil, err
		}
		defer d.file.Close()
		doors, addrs = append(doors, d.file), append(addrs, d.addr)
	}
	if s.Gateways = addrs[:gateways]; opts.ClusterPort != nil {
		s.ClusterAddr = addrs[gateways]
	}
	err = errRefused
	isolations := network.Isolations()
	if opts.Boxes.Several() { // no later one may make an overlay, and its refusal would hide why the first failed
		isolations = isolations[:min(len(isolations), 1)]
	}
	for _, isolation := range isolations {
		if errors.Is(err, errRefused) && !opts.NoNamespaces {
			err = s.start(ctx, order{opts, addrs, true}, isolation, doors, say)
		}
	}
	if errors.Is(err, errRefused) {
		if opts.NoNamespaces {
			err = errors.New("network namespaces are turned off")
		}
		where := "loopback"
		if opts.Boxes.Several() {
			where = "the boxes' own addresses"
		}
		s.Unshaped = fmt.Sprintf("running unshaped on %s, with no link limits and no cuts: %v", where, err)
		say(s.Unshaped)
		err = s.start(ctx, order{opts, addrs, false}, &syscall.SysProcAttr{}, doors, say)
	}
	if err != nil {
		return nil, err
	}
	if s.Client, err = Dial(opts.Dir); err != nil {
		return nil, errors.Join(err, s.end())
	}
	return s, nil
}

func (s *Sim) start(ctx context.Context, o order, attr *syscall.SysProcAttr, doors []*os.File, say func(string)) error {
	// Its own process group keeps a terminal's Ctrl-C from reaching the nodes.
	attr.Setpgid = true
	ports, err := servePorts()
	if err != nil {
		return err
	}
	defer ports.Close()
	cmd := exec.Command(o.Binary, ServeArgs...)
	cmd.SysProcAttr, cmd.ExtraFiles, cmd.Stderr = attr, append(slices.Clone(doors), ports), os.Stderr
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil && o.Isolated {
		return fmt.Errorf("%w (%w)", errRefused, err)
	} else if err != nil {
		return fmt.Errorf("start the provider: %w", err)
	}
	started := make(chan struct{})
	s.stdin, s.done = stdin, make(chan struct{})
	go func() {
		failure := relay(stdout, say, started)
		if s.err = cmd.Wait(); failure != nil {
			s.err = failure
		} else if s.err != nil {
			s.err = fmt.Errorf("the provider ended: %w", s.err)
		}
		close(s.done)
	}()
	if err := json.NewEncoder(stdin).Encode(o); err != nil {
		return errors.Join(s.end(), fmt.Errorf("instruct the provider: %w", err))
	}
	select {
	case <-started:
		return nil
	case <-s.done:
		if s.err == nil {
			return errStopping
		}
		return s.err
	case <-ctx.Done():
		_ = s.end()
		return ctx.Err()
	}
}

// relay passes on the provider's notes until it ends, and returns its failure.
func relay(stdout io.Reader, say func(string), started chan<- struct{}) (failure error) {
	for decoder := json.NewDecoder(stdout); ; {
		var n note
		switch {
		case decoder.Decode(&n) != nil:
			return failure //nolint:nilerr // the output ends with the provider
		case n.Started:
			close(started)
		case n.Refused:
			failure = fmt.Errorf("%w (%s)", errRefused, n.Failed)
		case n.Failed != "":
			failure = errors.New(n.Failed)
		default:
			say(n.Text)
		}
	}
}

func (s *Sim) end() error {
	s.stdin.Close()
	<-s.done
	return s.err
}

// Done is closed when the provider has ended.
func (s *Sim) Done() <-chan struct{} { return s.done }

// Stop ends the provider and all that it started.
func (s *Sim) Stop() error {
	defer s.lock.Close()
	defer s.Close()
	return s.end()
}
