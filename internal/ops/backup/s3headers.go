package backup

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// NewObjects says how a bucket is to store new files. What is left empty is the bucket's choice.
type NewObjects struct {
	// Encryption is a kind of server-side encryption, and KMSKey a key for one of those that take one.
	Encryption, KMSKey string
	StorageClass       string
}

func (n NewObjects) check() error {
	kind := types.ServerSideEncryption(n.Encryption)
	takesKey := kind == types.ServerSideEncryptionAwsKms || kind == types.ServerSideEncryptionAwsKmsDsse
	archives := []types.StorageClass{types.StorageClassGlacier, types.StorageClassDeepArchive}
	switch {
	case kind != "" && kind != types.ServerSideEncryptionAes256 && !takesKey:
		return errors.New("--s3-encryption is AES256, aws:kms or aws:kms:dsse")
	case n.KMSKey != "" && !takesKey:
		return errors.New("--s3-kms-key needs --s3-encryption=aws:kms")
	case slices.Contains(archives, types.StorageClass(n.StorageClass)):
		return errors.New("files of that storage class cannot be read, which even a backup must do: use GLACIER_IR")
	}
	return nil
}

// headerSigner settles a request's headers and signs it. The nodes' requests pass through it too, so they need no settings.
type headerSigner struct {
	s3.HTTPSignerV4
	objects NewObjects
}

func (s headerSigner) SignHTTP(ctx context.Context, keys aws.Credentials, r *http.Request, payloadHash, service, region string, at time.Time, options ...func(*v4.SignerOptions)) error {
	if beginsObject(r) {
		for name, value := range map[string]string{
			"X-Amz-Server-Side-Encryption":                s.objects.Encryption,
			"X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id": s.objects.KMSKey,
			"X-Amz-Storage-Class":                         s.objects.StorageClass,
		} {
			if value != "" {
				r.Header.Set(name, value)
			}
		}
	}
	// Google's front end adds to this header before the signature is checked, so it is sent unsigned.
	r.Header.Del("Accept-Encoding")
	defer r.Header.Set("Accept-Encoding", "identity")
	return s.HTTPSignerV4.SignHTTP(ctx, keys, r, payloadHash, service, region, at, options...)
}

// beginsObject reports whether a request uploads a whole file, or starts an upload in parts. S3 refuses those headers on any other.
func beginsObject(r *http.Request) bool {
	query := r.URL.Query()
	return (r.Method == http.MethodPut && !query.Has("uploadId")) || (r.Method == http.MethodPost && query.Has("uploads"))
}
