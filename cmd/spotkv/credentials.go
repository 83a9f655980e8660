package main

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/spotkv/spotkv/internal/driver/credentials"
)

// portFiles name a port's credentials. The variable may have its password.
type portFiles struct{ passwords, variable, users, cert, key string }

// portGuard has what they hold.
type portGuard struct {
	passwords *credentials.Passwords
	users     *credentials.Users
	tls       *tls.Config
}

// certificateExpiry has a series for each of the process's ports that has TLS.
var certificateExpiry = prometheus.NewGaugeVec(prometheus.GaugeOpts{
	Name: "spotkv_certificate_expiry_timestamp_seconds", Help: "When the certificate that a port presents expires.",
}, []string{"port"})

// guardPort loads a port's credentials, and reads their files again when they change.
func guardPort(log *slog.Logger, port string, files portFiles) (g portGuard, err error) {
	watch := credentials.NewWatch(files.passwords, files.users, files.cert, files.key)
	if g.passwords, err = credentials.Load(files.passwords, files.variable); err != nil {
		return g, err
	}
	if g.users, err = credentials.LoadUsers(files.users, g.passwords); err != nil {
		return g, err
	}
	certificate, err := credentials.LoadCertificate(files.cert, files.key, log)
	if err != nil {
		return g, err
	}
	noteExpiry := func() {
		if certificate != nil {
			certificateExpiry.WithLabelValues(port).Set(float64(certificate.Expiry().Unix()))
		}
	}
	noteExpiry()
	g.tls = certificate.Config()
	if files != (portFiles{variable: files.variable}) {
		passwords, users := g.passwords, g.users
		onChange(watch, func() {
			defer noteExpiry()
			n, err := passwords.Reload()
			if err = errors.Join(err, users.Reload(), certificate.Reload()); err != nil {
				log.Error("cannot reload a file; what it held before still holds", "port", port, "error", err)
			} else {
				log.Info("reloaded credentials", "port", port, "passwords_in_file", n, "certificate", certificate != nil, "users", len(*users.Current()))
			}
		})
	}
	return g, nil
}

// watchInterval is how often files of credentials are looked at.
const watchInterval = time.Second

// onChange calls a function when watched files have changed, and at each SIGHUP, one call at a time.
func onChange(watch *credentials.Watch, reload func()) {
	var mu sync.Mutex
	inTurn := func() {
		mu.Lock()
		defer mu.Unlock()
		reload()
	}
	onHangup(inTurn)
	go func() {
		for {
			if time.Sleep(watchInterval); watch.Changed() {
				inTurn()
			}
		}
	}()
}

// onHangup calls a function at each SIGHUP, which from then on does not end the process.
func onHangup(do func()) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			do()
		}
	}()
}
