package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/spotkv/spotkv/internal/driver/cloud"
)

// cloudFlags say which metadata service a process may ask. Without them it asks none.
type cloudFlags struct {
	Cloud       string `placeholder:"aws|gcp|azure|none" help:"Cloud whose metadata service gives the machine's zone, and a node's reclamation notices."`
	MetadataURL string `name:"metadata-url" placeholder:"URL" help:"Address of the metadata service, if not the cloud's usual one."`
}

func (c *cloudFlags) checkCloud() error {
	if c.Cloud == "none" {
		c.Cloud = ""
	}
	u, err := url.Parse(c.MetadataURL)
	switch {
	case c.Cloud != "" && c.provider(0) == nil:
		return fmt.Errorf("--cloud must be aws, gcp, azure or none, not %q", c.Cloud)
	case c.MetadataURL == "":
	case c.Cloud == "":
		return errors.New("--metadata-url needs --cloud")
	case err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https"):
		return fmt.Errorf("--metadata-url must look like http://HOST:PORT, not %q", c.MetadataURL)
	}
	return nil
}

// provider returns nil unless --cloud names one.
func (c *cloudFlags) provider(gcpNotice time.Duration) cloud.Provider {
	switch c.Cloud {
	case "aws":
		return cloud.AWS(c.MetadataURL)
	case "gcp":
		return cloud.GCP(c.MetadataURL, gcpNotice)
	case "azure":
		return cloud.Azure(c.MetadataURL)
	}
	return nil
}

// askPlace asks where this machine is.
func askPlace(ctx context.Context, source cloud.Describer) (cloud.Place, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	place, err := source.Describe(ctx)
	if err == nil && (place.Type == "" || place.Zone == "") {
		err = errors.New("it names no machine type or no zone")
	}
	return place, err
}
