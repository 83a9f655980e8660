package backup

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
)

const (
	// s3Attempts lets the library correct for a wrong clock. Options.retry does the waiting.
	s3Attempts = 2
	// quietTime is how long a connection may carry nothing in either direction, before its request is sent again.
	quietTime = time.Minute
)

// S3Options says how to reach a bucket. Credentials come from where AWS's own
// tools find them: the environment, or the shared files.
type S3Options struct {
	// Endpoint is the URL of a server other than Amazon's.
	Endpoint string
	Region   string
	// MachineRole allows credentials from the instance's or container's metadata service.
	MachineRole bool
	NewObjects  NewObjects

	// These are in place of the constants.
	quiet, fileKeysTime time.Duration
	largestUpload       int64
}

type bucket struct {
	client *s3.Client
	// renewKeys has the next request signed with credentials that are fetched anew.
	renewKeys     func()
	name, prefix  string
	largestUpload int64
	// leastPart and partsAtOnce are zero unless it is Hurried.
	leastPart   int64
	partsAtOnce int
	// accepted is set once the server has served a request. Credentials that fail after that may be about to be renewed.
	accepted *atomic.Bool
}

// openBucket repeats no address in its errors, in case a secret was put in one.
func openBucket(ctx context.Context, place string, options S3Options) (*bucket, error) {
	name, prefix, _ := strings.Cut(place, "/")
	if name == "" || strings.ContainsAny(name, ":@") {
		return nil, errors.New("an S3 address is s3://BUCKET/PREFIX, with no host, port or credentials")
	}
	// Files' names are cleaned as paths, so a listing must go by the same prefix.
	if prefix = path.Clean(strings.Trim(prefix, "/")); prefix == "." {
		prefix = ""
	} else if strings.HasPrefix(prefix+"/", "../") {
		return nil, errors.New("an S3 address cannot lead out of its bucket")
	}
	if u, err := url.Parse(options.Endpoint); options.Endpoint != "" && (err != nil || u.Host == "" || u.User != nil || (u.Scheme != "http" && u.Scheme != "https")) {
		return nil, errors.New("an S3 endpoint is https://HOST[:PORT] or http://HOST[:PORT], with no credentials")
	}
	if err := options.NewObjects.check(); err != nil {
		return nil, err
	}
	c, err := options.loadConfig(ctx)
	if err != nil {
		return nil, err
	}
	keys := aws.NewCredentialsCache(aws.CredentialsProviderFunc(options.currentKeys))
	c.Credentials = keys
	client := s3.NewFromConfig(c, func(o *s3.Options) {
		if base, ok := o.HTTPClient.(*awshttp.BuildableClient); ok { // which by now has AWS_CA_BUNDLE
			o.HTTPClient = base.WithTimeout(0).WithTransportOptions(watchForStalls(cmp.Or(options.quiet, quietTime)))
		}
		if options.Endpoint != "" {
			o.BaseEndpoint = &options.Endpoint
		}
		o.HTTPSignerV4 = headerSigner{o.HTTPSignerV4, options.NewObjects}
	}, suitOtherServers)
	if client.Options().Region == "" {
		return nil, errors.New("the bucket's region is not known: pass --s3-region, or set AWS_REGION")
	}
	return &bucket{client: client, renewKeys: keys.Invalidate, name: name, prefix: prefix, largestUpload: cmp.Or(options.largestUpload, largestUpload), accepted: new(atomic.Bool)}, nil
}

func newRetryer() aws.Retryer {
	return retry.NewStandard(func(o *retry.StandardOptions) {
		o.MaxAttempts, o.MaxBackoff, o.RateLimiter = s3Attempts, longestPause, ratelimit.None
	})
}

// suitOtherServers allows for those that have no host name for each bucket, or take no trailing checksums.
func suitOtherServers(o *s3.Options) {
	if o.BaseEndpoint != nil {
		o.UsePathStyle, o.Region = true, cmp.Or(o.Region, "us-east-1")
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	}
}

// watchForStalls makes a request fail when its connection has been quiet for some time.
func watchForStalls(quiet time.Duration) func(*http.Transport) {
	return func(t *http.Transport) {
		// Under HTTP/2 other requests would keep the connection busy. A cloned transport already offers it.
		t.ForceAttemptHTTP2, t.TLSClientConfig.NextProtos = false, []string{"http/1.1"}
		dial := t.DialContext
		t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return watchedConn{conn, quiet}, nil
		}
	}
}

// watchedConn moves both deadlines on at each read or write. The answer is awaited all through an upload.
type watchedConn struct {
	net.Conn
	quiet time.Duration
}

func (c watchedConn) Read(b []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.quiet)) // fails only once closed, as the read then does
	return c.Conn.Read(b)
}

func (c watchedConn) Write(b []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.quiet))
	return c.Conn.Write(b)
}

func (b *bucket) String() string { return "s3://" + path.Join(b.name, b.prefix) }

func (b *bucket) key(name string) *string { return aws.String(path.Join(b.prefix, name)) }

// Put implements Storage.
func (b *bucket) Put(ctx context.Context, name string, content io.ReadSeeker) error {
	return b.upload(ctx, name, content, nil)
}

func (b *bucket) upload(ctx context.Context, name string, content io.ReadSeeker, ifNoneMatch *string) error {
	if whole, ok := content.(interface {
		io.ReaderAt
		Size() int64
	}); ok && whole.Size() > b.largestUpload {
		return b.uploadParts(ctx, name, whole, whole.Size(), ifNoneMatch)
	}
	return b.uploadWhole(ctx, name, content, ifNoneMatch)
}

// Create does without the condition on a server that says it has none.
func (b *bucket) Create(ctx context.Context, name string, content io.ReadSeeker) error {
	err := b.upload(ctx, name, content, aws.String("*"))
	switch {
	case statusOf(err) == http.StatusPreconditionFailed:
		return fs.ErrExist
	case statusOf(err) == http.StatusNotImplemented || codeOf(err) == "NotImplemented":
		if _, err = content.Seek(0, io.SeekStart); err == nil {
			return b.Put(ctx, name, content)
		}
	}
	return err
}

// statusOf returns the status of the answer that an error came with, or zero.
func statusOf(err error) int {
	if answer, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		return answer.HTTPStatusCode()
	}
	return 0
}

// codeOf returns the code of the answer that an error came with, such as NoSuchKey, or nothing.
func codeOf(err error) string {
	if answer, ok := errors.AsType[smithy.APIError](err); ok {
		return answer.ErrorCode()
	}
	return ""
}

func (b *bucket) uploadWhole(ctx context.Context, name string, content io.ReadSeeker, ifNoneMatch *string) (err error) {
	input := &s3.PutObjectInput{Bucket: &b.name, Key: b.key(name), Body: content, IfNoneMatch: ifNoneMatch}
	if input.ContentMD5, input.ChecksumCRC32, err = b.checksums(content); err != nil {
		return err
	}
	_, err = b.client.PutObject(ctx, input)
	return b.classify(err)
}

// checksums returns one of the two, and rewinds the content. That is its MD5, which Object Lock requires and
// other makers' servers understand, except for a directory bucket, which refuses an MD5.
func (b *bucket) checksums(content io.ReadSeeker) (md5Sum, crcSum *string, err error) {
	sum, field := md5.New(), &md5Sum
	if b.isDirectory() {
		sum, field = crc32.NewIEEE(), &crcSum
	}
	if _, err := io.Copy(sum, content); err != nil {
		return nil, nil, err
	}
	*field = aws.String(base64.StdEncoding.EncodeToString(sum.Sum(nil)))
	_, err = content.Seek(0, io.SeekStart)
	return md5Sum, crcSum, err
}

// isDirectory goes by the endings that Amazon reserves for directory buckets and their access points.
func (b *bucket) isDirectory() bool {
	return strings.HasSuffix(b.name, "--x-s3") || strings.HasSuffix(b.name, "--xa-s3")
}

// sendAgain has the answers that may pass, beyond those that the library knows.
var sendAgain = retry.IsErrorRetryables{
	retry.RetryableHTTPStatusCode{Codes: map[int]struct{}{http.StatusRequestTimeout: {}, http.StatusTooManyRequests: {}}},
	retry.IsErrorRetryableFunc(func(err error) aws.Ternary {
		status := statusOf(err)
		if errors.Is(err, io.ErrUnexpectedEOF) || (status >= http.StatusInternalServerError && status != http.StatusNotImplemented) {
			return aws.TrueTernary
		}
		return aws.UnknownTernary
	}),
	// The first three mean that the content was cut or changed on its way. The last comes when the request
	// that completes an upload in parts is repeated after it has worked.
	retry.RetryableErrorCode{Codes: map[string]struct{}{
		"IncompleteBody": {}, "BadDigest": {}, "XAmzContentSHA256Mismatch": {}, "OperationAborted": {}, "ConditionalRequestConflict": {},
		"NoSuchUpload": {},
	}},
}

var errArchived = errors.New("the file is in an archive")

// classify takes the outcome of a request. It marks a failure that may pass, and says what to do about some that do not.
func (b *bucket) classify(err error) error {
	if refusesKeys(err) { // whatever end their source has named
		b.renewKeys()
	}
	switch {
	case err == nil:
		b.accepted.Store(true)
		return nil
	case refusesKeys(err) && !b.accepted.Load():
		return err
	case refusesKeys(err), errors.Is(err, errNoKeys) && b.accepted.Load():
		return passingError{err}
	case b.client.Options().Retryer.IsErrorRetryable(err), sendAgain.IsErrorRetryable(err).Bool():
		return passingError{err}
	case codeOf(err) == "InvalidObjectState":
		return fmt.Errorf("%w: have S3 restore it, and keep the bucket's archiving rules away from backups: %w", errArchived, err)
	case codeOf(err) == "PermanentRedirect":
		return fmt.Errorf("the bucket is in another region than %s: pass --s3-region: %w", b.client.Options().Region, err)
	}
	return err
}

func (b *bucket) List(ctx context.Context) (names []string, err error) {
	prefix := strings.TrimPrefix(b.prefix+"/", "/")
	for pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &prefix, Delimiter: aws.String("/")}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err := b.classify(err); err != nil {
			return nil, err
		}
		if aws.ToBool(page.IsTruncated) && !pages.HasMorePages() {
			return nil, errors.New("the server cut the listing short, and gave no way to get the rest")
		}
		for _, folder := range page.CommonPrefixes {
			names = append(names, strings.TrimSuffix(strings.TrimPrefix(aws.ToString(folder.Prefix), prefix), "/")+"/")
		}
		for _, object := range page.Contents {
			names = append(names, strings.TrimPrefix(aws.ToString(object.Key), prefix))
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return !fs.ValidPath(strings.TrimSuffix(name, "/")) || name == "./" }), nil
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.key(name)})
	if statusOf(err) == http.StatusNotFound {
		return nil
	}
	return b.classify(err)
}

func (b *bucket) Folder(name string) Storage {
	folder := *b
	folder.prefix = *b.key(name)
	return &folder
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	object, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.key(name)})
	if _, missing := errors.AsType[*types.NoSuchKey](err); missing {
		return nil, fs.ErrNotExist
	} else if err := b.classify(err); err != nil {
		return nil, err
	}
	return objectBody{object.Body}, nil
}

// sizeOf reads a file's first byte, which must exist, and so needs no more of a server than a restore does.
func (b *bucket) sizeOf(ctx context.Context, name string) (int64, error) {
	object, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.key(name), Range: aws.String("bytes=0-0")})
	if err != nil {
		return 0, b.classify(err)
	}
	defer object.Body.Close()
	_, _ = io.CopyN(io.Discard, object.Body, 2) // to its end, so that the connection is kept
	if _, size, partly := strings.Cut(aws.ToString(object.ContentRange), "/"); partly {
		return strconv.ParseInt(size, 10, 64)
	}
	return aws.ToInt64(object.ContentLength), nil
}

// objectBody is a download, which is worth another try however it breaks off.
type objectBody struct{ io.ReadCloser }

func (o objectBody) Read(b []byte) (int, error) {
	n, err := o.ReadCloser.Read(b)
	if err != nil && !errors.Is(err, io.EOF) {
		err = passingError{err}
	}
	return n, err
}
