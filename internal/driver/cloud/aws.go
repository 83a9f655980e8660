package cloud

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
)

// maxItemBytes bounds an answer from a metadata service.
const maxItemBytes = 256 << 10

// removedStates are the targets of an Auto Scaling group that end or stop a machine.
var removedStates = []string{"Terminated", "Warmed:Terminated", "Warmed:Stopped", "Warmed:Hibernated"}

type amazon struct {
	client *imds.Client
	dater  *dater
}

// AWS returns the instance metadata service at a URL, or at its usual address.
func AWS(url string) Provider {
	dater := &dater{client: unproxied().Freeze()} // or the library allows an answer only 500 ms
	return amazon{imds.New(imds.Options{
		Endpoint:          url,
		HTTPClient:        dater,
		ClientEnableState: imds.ClientEnabled,
		// With the fallback, one slow answer turns tokens off for good.
		EnableFallback: aws.FalseTernary,
		Retryer:        aws.NopRetryer{}, // the next poll is the retry
	}), dater}
}

// unproxied is the library's own client, which would otherwise obey HTTP_PROXY.
func unproxied() *awshttp.BuildableClient {
	return awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) { t.Proxy = nil })
}

// get gives each item its own time, so that a slow service hides none of the later ones.
func (a amazon) get(ctx context.Context, path string) (item string, found bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	out, err := a.client.GetMetadata(ctx, &imds.GetMetadataInput{Path: path})
	// The client drops a rejected token, in an error that hides its status.
	if unanswered(err) {
		out, err = a.client.GetMetadata(ctx, &imds.GetMetadataInput{Path: path})
	}
	if status(err) == http.StatusNotFound {
		return "", false, nil
	} else if err != nil {
		return "", false, fmt.Errorf("read %s: %w", path, err)
	}
	defer out.Content.Close()
	b, err := io.ReadAll(io.LimitReader(out.Content, maxItemBytes))
	return string(b), true, err
}

func status(err error) int {
	var response interface{ HTTPStatusCode() int }
	if errors.As(err, &response) {
		return response.HTTPStatusCode()
	}
	return 0
}

// unanswered reports whether a request failed without a status. To ask for further items could then delay the
// next look for a notice by seconds. Any other error hides only its own item.
func unanswered(err error) bool { return err != nil && status(err) == 0 }

func (a amazon) Poll(ctx context.Context, word Word) (Word, error) {
	action, spot, spotErr := a.get(ctx, "spot/instance-action")
	if unanswered(spotErr) {
		return word, spotErr
	}
	if spot {
		var parsed struct{ Time time.Time }
		_ = json.Unmarshal([]byte(action), &parsed) // a garbled notice is still a notice
		removedFirst := word.Untimed && word.Removed && word.Deadline.Before(parsed.Time.Add(-a.dater.ahead))
		if !word.Doomed || (!word.Deadline.Equal(parsed.Time) && !removedFirst) {
			a.dater.doom(&word, parsed.Time, longestNotice)
			return word, nil // asking for the rest could delay the notice
		}
	}
	// An Auto Scaling group that removes a machine names no time. Its lifecycle hook is to allow this long.
	state, _, stateErr := a.get(ctx, "autoscaling/target-lifecycle-state")
	if stateErr == nil {
		word.Removed = slices.Contains(removedStates, strings.TrimSpace(state))
	}
	err := cmp.Or(spotErr, stateErr)
	switch {
	case spot || unanswered(stateErr) || (word.Doomed && spotErr != nil):
		return word, err
	case !word.Removed:
		word = Word{Hint: word.Hint}
	case !word.Doomed:
		word.Doomed, word.Untimed, word.Deadline = true, true, time.Now().Add(longestNotice)
		return word, err
	}
	hint, hintErr := a.hint(ctx)
	if hintErr == nil || hint != "" {
		word.Hint = hint
	}
	return word, cmp.Or(err, hintErr)
}

// hint tells of a retirement, stop or reboot that is near, or else of a rebalance recommendation.
// With an error it returns any that it has found all the same.
func (a amazon) hint(ctx context.Context) (string, error) {
	scheduled, _, scheduledErr := a.get(ctx, "events/maintenance/scheduled")
	if unanswered(scheduledErr) {
		return "", scheduledErr
	}
	var events []struct{ Code, State, NotBefore string }
	_ = json.Unmarshal([]byte(scheduled), &events) // a garbled list announces nothing
	for _, e := range events {
		notBefore, err := time.Parse("2 Jan 2006 15:04:05 MST", e.NotBefore)
		if hint := maintenanceHint(e.Code, notBefore); hint != "" && err == nil && e.State == "active" {
			return hint, nil
		}
	}
	recommendation, found, err := a.get(ctx, "events/recommendations/rebalance")
	if !found || err != nil {
		return "", cmp.Or(scheduledErr, err)
	}
	return "rebalance " + recommendation, scheduledErr
}

func (a amazon) Instance(ctx context.Context) (string, error) {
	id, _, err := a.get(ctx, "instance-id")
	return strings.TrimSpace(id), err
}

func (a amazon) Describe(ctx context.Context) (Place, error) {
	kind, _, err := a.get(ctx, "instance-type")
	if err != nil {
		return Place{}, err
	}
	// Unlike a zone's name, its id is the same in every account.
	zone, _, err := a.get(ctx, "placement/availability-zone-id")
	family, _, _ := strings.Cut(kind, ".")
	return Place{kind, family, zone}, err
}
