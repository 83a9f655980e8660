package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/dispatch"
	"github.com/spotkv/spotkv/internal/gateway"
)

const (
	passwordVariable = "SPOTKV_PASSWORD"
	maxPassword      = 1024
)

type gatewayCommand struct {
	Listen       string        `default:"127.0.0.1:6379" placeholder:"HOST:PORT" help:"Where clients connect."`
	ListenFD     uint          `name:"listen-fd" placeholder:"N" help:"Serve an inherited listening socket instead."`
	Seed         []string      `required:"" placeholder:"ADDR" help:"Addresses of nodes."`
	SecretFile   string        `placeholder:"FILE" help:"The cluster's secret. Needed off loopback."`
	PasswordFile string        `placeholder:"FILE" help:"The clients' password, unless it is in SPOTKV_PASSWORD. Needed off loopback."`
	TLSCert      string        `name:"tls-cert" and:"tls" placeholder:"FILE" help:"A PEM certificate chain, to serve clients over TLS."`
	TLSKey       string        `name:"tls-key" and:"tls" placeholder:"FILE" help:"That certificate's PEM key."`
	AllowFlush   bool          `help:"Turn on FLUSHALL, FLUSHDB and KEYS."`
	Hold         time.Duration `default:"4s" help:"How long a command is retried before it gets NOTAPPLIED or UNKNOWN."`
	Successor    string        `placeholder:"HOST:PORT" help:"Another gateway, to which willing clients are sent when this one stops."`
	MaxClients   uint16        `default:"10000" help:"The most connections."`
	MemoryMB     uint32        `name:"memory-mb" default:"1024" help:"The most memory for requests and unread replies."`
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	options, err := c.options()
	if err != nil {
		return err
	}
	listener, err := c.listen()
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := options.Check(listener.Addr()); err != nil {
		return err
	}
	options.Log.Info("looking for the cluster", "seeds", c.Seed)
	dispatcher, err := dispatch.Dial(ctx, dispatch.Options{Seeds: c.Seed, SecretFile: c.SecretFile, Hold: c.Hold, Log: options.Log})
	if err != nil {
		return err
	}
	defer dispatcher.Close()
	options.Log.Info("gateway ready", "addr", listener.Addr(), "shards", dispatcher.Spec().Shards)
	return gateway.Serve(ctx, listener, dispatcher, options)
}

func (c *gatewayCommand) listen() (net.Listener, error) {
	if c.ListenFD == 0 {
		return net.Listen("tcp", c.Listen)
	}
	inherited := os.NewFile(uintptr(c.ListenFD), "--listen-fd")
	defer inherited.Close()
	return net.FileListener(inherited)
}

func (c *gatewayCommand) options() (o gateway.Options, err error) {
	o = gateway.Options{
		Password: os.Getenv(passwordVariable), AllowFlush: c.AllowFlush, Successor: c.Successor,
		MaxClients: int(c.MaxClients), Memory: int64(c.MemoryMB) << 20, Log: slog.Default(),
	}
	if c.PasswordFile != "" {
		if o.Password, err = readPassword(c.PasswordFile); err != nil {
			return o, fmt.Errorf("read the password in %s: %w", c.PasswordFile, err)
		}
	}
	if len(o.Password) > maxPassword {
		return o, fmt.Errorf("the password is longer than %d bytes", maxPassword)
	}
	if c.TLSCert != "" {
		certificate, err := tls.LoadX509KeyPair(c.TLSCert, c.TLSKey)
		if err != nil {
			return o, fmt.Errorf("load the TLS certificate: %w", err)
		}
		o.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	}
	return o, nil
}

// readPassword ignores what editors add: a byte order mark and the last line's end.
func readPassword(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	password := strings.TrimRight(strings.TrimPrefix(string(content), "\uFEFF"), "\r\n")
	switch {
	case password == "":
		return "", errors.New("the file is empty")
	case strings.Contains(password, "\x00"):
		return "", errors.New("the file has zero bytes; save it as UTF-8, not UTF-16")
	case strings.ContainsAny(password, "\r\n"):
		return "", errors.New("the file has more than one line")
	}
	return password, nil
}
