package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"

	"github.com/spotkv/spotkv/internal/driver/credentials"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

// clientFlags say how a tool that speaks the Redis protocol gets into a gateway.
type clientFlags struct {
	PasswordFile  string `placeholder:"FILE" help:"The password, unless it is in SPOTKV_PASSWORD."`
	TLS           bool   `name:"tls" help:"Connect over TLS. The next two flags imply it."`
	TLSCA         string `name:"tls-ca" placeholder:"FILE" help:"The PEM certificates to trust, in place of the system's."`
	TLSServerName string `name:"tls-server-name" placeholder:"NAME" help:"The name in the certificate, if not the host of --addr."`
}

func (f *clientFlags) access() (dial loadgen.DialFunc, password string, err error) {
	if password, err = credentials.First(f.PasswordFile, passwordVariable); err != nil {
		return nil, "", err
	}
	if !f.TLS && f.TLSCA == "" && f.TLSServerName == "" {
		return new(net.Dialer).DialContext, password, nil
	}
	config := &tls.Config{ServerName: f.TLSServerName}
	if f.TLSCA != "" {
		if config.RootCAs, err = readAuthorities("--tls-ca", f.TLSCA); err != nil {
			return nil, "", err
		}
	}
	return (&tls.Dialer{Config: config}).DialContext, password, nil
}

// readAuthorities reads the certificates in the file that a flag names.
func readAuthorities(flag, path string) (*x509.CertPool, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", flag, err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s: %s has no PEM certificate", flag, path)
	}
	return pool, nil
}
