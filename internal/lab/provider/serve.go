package provider

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/netip"
	"net/rpc"
	"net/rpc/jsonrpc"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/spotkv/spotkv/internal/driver/transport"
	"github.com/spotkv/spotkv/internal/lab/provider/network"
)

// Serve is the provider's process. It runs until in closes or ctx ends, and
// tells its parent of any failure itself.
func Serve(ctx context.Context, in io.Reader, out io.Writer) error {
	var o order
	if err := json.NewDecoder(in).Decode(&o); err != nil {
		return fmt.Errorf("read the order: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, in)
		cancel()
	}()
	// A note to a parent that has died must not end the cleaning up.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	var mu sync.Mutex
	tell := func(n note) {
		mu.Lock()
		defer mu.Unlock()
		_ = json.NewEncoder(out).Encode(n)
	}
	f := &fleet{opts: o.Options, trash: trash(filepath.Join(o.Dir, trashDir))}
	f.say = func(format string, args ...any) { tell(note{Text: fmt.Sprintf(format, args...)}) }
	var err error
	if o.Isolated {
		f.net, err = network.New(len(Zones), o.Boxes.span())
	}
	if err != nil {
		tell(note{Failed: err.Error(), Refused: true})
	} else if err = f.run(ctx, o, func() { tell(note{Started: true}) }); err != nil && ctx.Err() == nil {
		tell(note{Failed: err.Error()})
	}
	return nil
}

func (f *fleet) run(ctx context.Context, o order, started func()) error {
	if err := f.prepare(o); err != nil {
		return err
	}
	defer os.RemoveAll(string(f.trash))
	defer f.stop()
	go f.trash.empty(ctx)
	f.shaping.Store(!o.ShapeLater)
	if err := errors.Join(f.limitZones(), each(f.present(), (*machine).boot)); err != nil {
		return err
	}
	operator := &operator{ctx: ctx, fleet: f}
	stopControl, err := serveControl(o.Dir, &control{f, operator})
	if err != nil {
		return fmt.Errorf("open the control socket: %w", err)
	}
	defer stopControl()
	if !f.founded.Load() {
		if o.Boxes.Index > 0 {
			f.say("box 0 founds the cluster")
		} else if err := operator.found(); err != nil {
			return fmt.Errorf("found the cluster: %w", err)
		}
		f.founded.Store(true)
		if err := f.save(); err != nil {
			return err
		}
	}
	started()
	<-ctx.Done()
	return nil
}

func (f *fleet) prepare(o order) (err error) {
	if f.record, err = prepareDir(o.Options); err != nil {
		return err
	}
	if !o.Isolated && o.Boxes.Several() {
		f.net = network.Loopback{Span: o.Boxes.span()}
	} else if !o.Isolated {
		f.net = network.Loopback{Span: network.Span{Boxes: []netip.Addr{f.record.Loopback}}}
	}
	for _, name := range []string{disksDir, imagesDir, trashDir, logsDir} {
		if err := os.MkdirAll(filepath.Join(o.Dir, name), 0o755); err != nil {
			return err
		}
	}
	if _, err := os.Stat(f.secretPath()); errors.Is(err, fs.ErrNotExist) {
		if err := transport.WriteSecret(f.secretPath()); err != nil {
			return err
		}
	}
	var doors []*door
	for i, addr := range o.Doors {
		syscall.CloseOnExec(firstExtraFD + i) // only its gateway is to have it
		doors = append(doors, &door{addr, os.NewFile(uintptr(firstExtraFD+i), addr)})
	}
	if f.porter, err = newPorter(os.NewFile(uintptr(firstExtraFD+len(doors)), "porter")); err != nil {
		return err
	}
	f.founded.Store(f.record.Founded)
	f.resumed = f.record.Founded
	if err := f.order(doors); err != nil || !f.record.Founded {
		return err
	}
	f.say("resuming the cluster in %s as it was: %d nodes, %d shards", o.Dir, len(f.nodes()), f.record.Shards)
	return nil
}

func (f *fleet) secretPath() string {
	return cmp.Or(f.opts.Boxes.SecretFile, filepath.Join(f.opts.Dir, secretFile))
}

func serveControl(dir string, c *control) (stop func(), err error) {
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, c); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, socketFile)
	_ = os.Remove(path) // left by a provider that was killed
	var listener *net.UnixListener
	if err := withSocket(dir, func(name string) (err error) {
		listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: name})
		return err
	}); err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go server.ServeCodec(jsonrpc.NewServerCodec(conn))
		}
	}()
	return func() {
		listener.Close()
		os.Remove(path)
	}, os.Chmod(path, 0o600)
}
