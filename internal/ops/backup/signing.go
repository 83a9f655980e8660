package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Nodes talk to S3 themselves, yet never have its secret key. They ask the
// command to sign each request, and it signs only those for the files of the task.

// placeAddress is all of a bucket but its credentials.
type placeAddress struct {
	Bucket, Prefix, Region string
	Endpoint               *string
	FIPS                   aws.FIPSEndpointState
	DualStack              aws.DualStackEndpointState
	LargestUpload          int64
}

func (b *bucket) address() placeAddress {
	o := b.client.Options()
	return placeAddress{b.name, b.prefix, o.Region, o.BaseEndpoint, o.EndpointOptions.UseFIPSEndpoint, o.EndpointOptions.UseDualStackEndpoint, b.largestUpload}
}

// open returns the bucket as a node uses it.
func (a placeAddress) open(client aws.HTTPClient, signer *line) *bucket {
	accepted := new(atomic.Bool)
	accepted.Store(true) // the command has used its credentials by now
	remote := remoteSigner{line: signer, refused: new(atomic.Bool)}
	return &bucket{renewKeys: func() { remote.refused.Store(true) }, client: s3.New(s3.Options{
		Region: a.Region, BaseEndpoint: a.Endpoint, HTTPClient: client, Retryer: newRetryer(),
		EndpointOptions:            s3.EndpointResolverOptions{UseFIPSEndpoint: a.FIPS, UseDualStackEndpoint: a.DualStack},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		// Without any, the library would not ask for a signature.
		Credentials: credentials.NewStaticCredentialsProvider("none", "none", ""), HTTPSignerV4: remote,
	}, suitOtherServers), name: a.Bucket, prefix: a.Prefix, largestUpload: a.LargestUpload, accepted: accepted}
}

// signing is a request to S3, without its body.
type signing struct {
	Method, URL string
	// Host is set by the signer, which leaves out a default port.
	Host                         string
	Header                       http.Header
	Length                       int64
	PayloadHash, Service, Region string
	// At is in Unix seconds, by the server's clock if that is known to differ.
	At int64
	// Renew means that the server has refused the credentials of an earlier signature.
	Renew bool `cbor:",omitempty"`
}

type remoteSigner struct {
	*line
	refused *atomic.Bool
}

func (s remoteSigner) SignHTTP(_ context.Context, _ aws.Credentials, r *http.Request, payloadHash, service, region string, at time.Time, _ ...func(*v4.SignerOptions)) error {
	answer, err := s.ask(message{Sign: &signing{r.Method, r.URL.String(), "", r.Header, r.ContentLength, payloadHash, service, region, at.Unix(), s.refused.Swap(false)}})
	if err != nil {
		return err
	} else if answer.Sign == nil {
		return errors.New("the command sent no signature")
	}
	r.Host, r.Header = answer.Sign.Host, answer.Sign.Header
	return nil
}

// files returns those that a task may read, and the one that it may write.
func (t *task) files() (read []string, written string) {
	var shard cluster.ShardID
	var bases []Base
	switch {
	case t.Reach != nil && t.Reach.Write:
		written = t.Reach.Name
	case t.Reach != nil:
		read = []string{t.Reach.Name}
	case t.Copy != nil:
		shard, bases, written = t.Copy.Shard, t.Copy.Bases, fileName(t.Copy.Run, t.Copy.Shard)
	default:
		shard, bases, read = t.Part.Shard, t.Part.Bases, []string{fileName(t.Part.Run, t.Part.Shard)}
	}
	for _, base := range bases {
		read = append(read, fileName(base.Run, shard))
	}
	return read, written
}

// plainQueries are all that plain uploads and downloads need.
var plainQueries = []string{"x-id", "uploads", "uploadId", "partNumber"}

// allows reports whether a request is a plain download or upload of a task's files.
func (b *bucket) allows(ctx context.Context, t *task, r *http.Request) (bool, error) {
	query := r.URL.Query()
	for key := range query {
		if !slices.Contains(plainQueries, key) {
			return false, nil
		}
	}
	for key := range maps.Keys(r.Header) {
		if name, own := strings.CutPrefix(strings.ToLower(key), "x-amz-"); own && name != "content-sha256" {
			return false, nil
		}
	}
	names, written := t.files()
	if r.Method != http.MethodGet {
		if names = []string{written}; written == "" || (r.Method == http.MethodDelete && query.Get("uploadId") == "") {
			return false, nil
		}
	}
	o := b.client.Options()
	root, err := o.EndpointResolverV2.ResolveEndpoint(ctx, s3.EndpointParameters{
		Bucket: &b.name, Region: &o.Region, Endpoint: o.BaseEndpoint, ForcePathStyle: &o.UsePathStyle,
		UseFIPS:      aws.Bool(o.EndpointOptions.UseFIPSEndpoint == aws.FIPSEndpointStateEnabled),
		UseDualStack: aws.Bool(o.EndpointOptions.UseDualStackEndpoint == aws.DualStackEndpointStateEnabled),
	})
	return err == nil && r.URL.Host == root.URI.Host && slices.ContainsFunc(names, func(name string) bool {
		return r.URL.Path == strings.TrimSuffix(root.URI.Path, "/")+"/"+*b.key(name)
	}), err
}

// sign adds a signature to the header of a task's request.
func (b *bucket) sign(ctx context.Context, t *task, s *signing) error {
	address, err := url.Parse(s.URL)
	if err != nil {
		return err
	}
	r := &http.Request{Method: s.Method, URL: address, Header: http.Header{}, ContentLength: s.Length}
	maps.Copy(r.Header, s.Header)
	if allowed, err := b.allows(ctx, t, r); err != nil {
		return err
	} else if !allowed {
		return fmt.Errorf("a node may not %s %s", s.Method, address.RequestURI())
	}
	if s.Renew {
		b.renewKeys()
	}
	o := b.client.Options()
	keys, err := o.Credentials.Retrieve(ctx)
	if err != nil {
		return err
	}
	err = o.HTTPSignerV4.SignHTTP(ctx, keys, r, s.PayloadHash, s.Service, s.Region, time.Unix(s.At, 0))
	s.Host, s.Header = r.Host, r.Header
	return err
}
