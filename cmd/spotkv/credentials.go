package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"strings"
)

const maxPassword = 1024

// serverTLS returns nil if there is no certificate.
func serverTLS(certFile, keyFile string) (*tls.Config, error) {
	if certFile == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load the TLS certificate %s: %w", certFile, err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}}, nil
}

// password returns what is in a file, or if none is named, in a variable.
func password(path, variable string) (text string, err error) {
	if text = os.Getenv(variable); path != "" {
		if text, err = readPassword(path); err != nil {
			return "", fmt.Errorf("read the password in %s: %w", path, err)
		}
	}
	if len(text) > maxPassword {
		return "", fmt.Errorf("the password is longer than %d bytes", maxPassword)
	}
	return text, nil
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
