package provider

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	defaultMemoryMB = 256
	defaultCPUs     = 2
	// superviseDelay is how long a supervisor waits before it restarts a process.
	superviseDelay = time.Second
)

// process is one run of a machine's program.
type process struct {
	*os.Process
	ended chan struct{}
	http  string
}

func (m *machine) command() *exec.Cmd {
	f := m.fleet
	args := []string{"--secret-file", f.secretPath()}
	if seeds := f.seedsFor(m); len(seeds) > 0 {
		args = append(args, "--seed", strings.Join(seeds, ","))
	}
	if m.spec.Role == Gateway {
		args = append(args, "--listen-fd", strconv.Itoa(firstExtraFD))
		if f.opts.AllowFlush {
			args = append(args, "--allow-flush")
		}
		cmd := exec.Command(f.opts.Binary, append([]string{"gateway"}, args...)...)
		cmd.ExtraFiles = []*os.File{m.door.file}
		return cmd
	}
	args = append(args, "--dir", m.dataDir(), "--listen", m.addr(), "--name", m.spec.ID, "--pool", m.spec.Pool, "--zone", m.spec.Zone,
		"--memory-mb", strconv.Itoa(cmp.Or(f.opts.MemoryMB, defaultMemoryMB)),
		"--cloud", m.metadata.Cloud, "--metadata-url", "http://"+m.metadataHTTP.Addr)
	if m.spec.Family != "" {
		args = append(args, "--family="+m.spec.Family)
	}
	if m.spec.Role == OnDemand {
		args = append(args, "--on-demand")
	}
	if mbit := m.spec.LinkMbit(); mbit > 0 {
		args = append(args, "--link-mbit", strconv.FormatFloat(mbit, 'f', -1, 64))
	}
	if m.spec.CapacityMB > 0 {
		args = append(args, "--capacity-mb", strconv.Itoa(m.spec.CapacityMB))
	}
	cmd := exec.Command(f.opts.Binary, append([]string{"node"}, args...)...)
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", cmp.Or(f.opts.CPUs, defaultCPUs)))
	return cmd
}

// start runs the machine's program on whatever its disk holds.
func (m *machine) start() error {
	if err := os.MkdirAll(m.dataDir(), 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(m.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	if m.door != nil {
		if err := m.door.open(); err != nil {
			return err
		}
	}
	port, http, err := m.fleet.porter.listen()
	if err != nil {
		return fmt.Errorf("get a port on the host: %w", err)
	}
	defer port.Close()
	cmd := m.command()
	cmd.Args = append(cmd.Args, "--http-fd", strconv.Itoa(firstExtraFD+len(cmd.ExtraFiles)))
	cmd.ExtraFiles = append(cmd.ExtraFiles, port)
	// The user's settings are for a real cluster.
	cmd.Env = slices.DeleteFunc(cmd.Environ(), func(v string) bool { return strings.HasPrefix(v, "SPOTKV_") })
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, dieWithParent()
	if err := m.fleet.net.Enter(m.host, cmd.Start); err != nil {
		return fmt.Errorf("start its process: %w", err)
	}
	p := &process{cmd.Process, make(chan struct{}), http}
	m.process = p
	go func() {
		_ = cmd.Wait()
		close(p.ended)
		_ = m.change(func() error {
			if m.process == p {
				m.endedByItself(cmd.ProcessState)
			}
			return nil
		})
	}()
	return nil
}

func (m *machine) endedByItself(how *os.ProcessState) {
	m.kill()
	if m.doomed && how.Success() {
		return
	}
	m.fleet.ended(Exit{Machine: m.spec.ID, How: how.String(), Log: m.logFile(), Tampered: m.tampered})
	if m.fleet.opts.Supervise {
		m.fleet.later(superviseDelay, m, func() error {
			if m.process != nil {
				return nil
			}
			return m.start()
		})
	}
}

// Exit is a process that ended without being told to.
type Exit struct {
	Machine, How, Log string
	// Tampered means that its disk had been damaged on purpose.
	Tampered bool
}

func (e Exit) String() string {
	return fmt.Sprintf("%s ended by itself (%s); see %s", e.Machine, e.How, e.Log)
}

// kill ends the process, if there is one, and waits for that.
func (m *machine) kill() {
	if m.process == nil {
		return
	}
	_ = m.process.Kill() // it may have just ended
	<-m.process.ended
	m.process, m.paused = nil, false
	if m.door != nil {
		m.door.shut()
	}
}

func (m *machine) signal(signal syscall.Signal) error {
	if m.process == nil || errors.Is(m.process.Signal(signal), os.ErrProcessDone) {
		return errDown
	}
	return nil
}

// pause returns once every thread has stopped.
func (m *machine) pause() error {
	if err := m.signal(syscall.SIGSTOP); err != nil {
		return err
	}
	awaitStop(m.process.Pid)
	m.paused = true
	return nil
}
