package cloud

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// azureFirstCall allows for the first request for events, which turns that service on.
const azureFirstCall = 150 * time.Second

// azureLongest is the most notice that Azure promises, or lets a user set. A Redeploy may be announced days ahead.
var azureLongest = map[string]time.Duration{"Preempt": 30 * time.Second, "Terminate": 15 * time.Minute}

type azure struct {
	service
	name string // this machine's, once known
	// timeout bounds a poll.
	timeout time.Duration
}

// Azure returns the instance metadata service at a URL, or at its usual address.
func Azure(url string) Provider {
	return &azure{service: service{cmp.Or(url, "http://169.254.169.254"), "Metadata", "true", &dater{client: direct}}, timeout: azureFirstCall}
}

type azureCompute struct{ Name, VMSize, Location, Zone string }

func (a *azure) decode(ctx context.Context, path string, into any) error {
	text, err := a.get(ctx, path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal([]byte(text), into); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func (a *azure) compute(ctx context.Context) (c azureCompute, err error) {
	err = a.decode(ctx, "/metadata/instance/compute?api-version=2021-02-01", &c)
	return c, err
}

// Poll never acknowledges an event, since that gives up the time that is left.
func (a *azure) Poll(ctx context.Context, last Word) (Word, error) {
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	if a.name == "" {
		c, err := a.compute(ctx)
		if err != nil {
			return last, err
		}
		a.name = c.Name
	}
	var document struct {
		Events []struct {
			EventType, NotBefore string
			Resources            []string
		}
	}
	if err := a.decode(ctx, "/metadata/scheduledevents?api-version=2020-07-01", &document); err != nil {
		return last, err
	}
	a.timeout = pollTimeout
	var word Word
	for _, e := range document.Events {
		if !slices.ContainsFunc(e.Resources, func(name string) bool { return strings.EqualFold(name, a.name) }) {
			continue
		}
		notBefore, _ := time.Parse(time.RFC1123, e.NotBefore) // empty once it has started
		switch e.EventType {
		case "Freeze", "Reboot":
			word.Hint = cmp.Or(word.Hint, maintenanceHint(e.EventType, notBefore))
		case "Preempt", "Terminate", "Redeploy": // a redeployed machine loses its local disk
			if !word.Doomed || notBefore.Before(word.Deadline) {
				a.dater.doom(&word, notBefore, azureLongest[e.EventType])
			}
		}
	}
	return word, nil
}

// azureCores finds the core count in a size such as Standard_D8s_v5.
var azureCores = regexp.MustCompile(`^([^0-9]*)[0-9-]+`)

func (a *azure) Instance(ctx context.Context) (string, error) {
	return a.optional(ctx, "/metadata/instance/compute/vmId?api-version=2021-02-01&format=text")
}

func (a *azure) Describe(ctx context.Context) (Place, error) {
	c, err := a.compute(ctx)
	return Place{c.VMSize, azureCores.ReplaceAllString(c.VMSize, "$1"), strings.TrimSuffix(c.Location+"-"+c.Zone, "-")}, err
}
