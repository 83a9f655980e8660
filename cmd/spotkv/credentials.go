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

	"github.com/spotkv/spotkv/internal/driver/credentials"
)

// guardPort loads a port's passwords and certificate, and reads their files again when they change.
func guardPort(log *slog.Logger, port, passwordFile, variable, certFile, keyFile string) (*credentials.Passwords, *tls.Config, error) {
	watch := credentials.NewWatch(passwordFile, certFile, keyFile)
	passwords, err := credentials.Load(passwordFile, variable)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := credentials.LoadCertificate(certFile, keyFile, log)
	if err != nil {
		return nil, nil, err
	}
	if passwordFile != "" || certFile != "" {
		onChange(watch, func() {
			n, err := passwords.Reload()
			if err = errors.Join(err, certificate.Reload()); err != nil {
				log.Error("cannot reload a file; what it held before still holds", "port", port, "error", err)
			} else {
				log.Info("reloaded credentials", "port", port, "passwords_in_file", n, "certificate", certificate != nil)
			}
		})
	}
	return passwords, certificate.Config(), nil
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
