package main

import (
	"github.com/spotkv/spotkv/internal/ops/admin"
)

// operatorFlags are the flags of every command that operates a running cluster.
type operatorFlags struct {
	Seed       []string `required:"" placeholder:"HOST:PORT" help:"Any nodes of the cluster. One that answers is enough."`
	SecretFile string   `placeholder:"FILE" help:"The cluster's secret. Required off loopback."`
	configFlag
}

func (f *operatorFlags) connect() (*admin.Client, error) { return admin.Connect(f.Seed, f.SecretFile) }
