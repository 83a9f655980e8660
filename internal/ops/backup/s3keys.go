package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/smithy-go/logging"
)

const (
	// metadataTime is how long the metadata service may take over one answer.
	metadataTime = 10 * time.Second
	// fileKeysTime is how long keys from a file are used before it is read again. Another program may renew them there.
	fileKeysTime = 10 * time.Second
)

// loadConfig reads the AWS configuration, which says where the credentials come from.
func (options S3Options) loadConfig(ctx context.Context) (aws.Config, error) {
	metadata := imds.ClientDisabled
	if options.MachineRole {
		metadata = imds.ClientDefaultEnableState
	}
	var instance struct{ *imds.Client } // made once the configuration has been read
	c, err := config.LoadDefaultConfig(ctx,
		config.WithEC2RoleCredentialOptions(func(o *ec2rolecreds.Options) { o.Client = &instance }),
		config.WithRegion(options.Region),
		config.WithEC2IMDSClientEnableState(metadata),
		config.WithDefaultsMode(aws.DefaultsModeStandard), // "auto" would ask the metadata service
		config.WithRetryer(newRetryer),
		config.WithLogger(logging.Nop{}),
		config.WithHTTPClient(awshttp.NewBuildableClient().WithTimeout(quietTime))) // for credentials
	if err != nil {
		return c, fmt.Errorf("read the AWS configuration: %w", err)
	}
	instance.Client = imds.NewFromConfig(c, func(o *imds.Options) {
		// The library would allow an answer 500 ms, and all tries together 5 s.
		o.HTTPClient, o.DisableDefaultTimeout = awshttp.NewBuildableClient().WithTimeout(metadataTime).Freeze(), true
	})
	if !options.MachineRole && fromMetadata(c.Credentials) {
		return c, errors.New("found no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, " +
			"or put them in ~/.aws/credentials, or pass --s3-machine-role to ask the metadata service")
	}
	return c, nil
}

// fromMetadata reports whether getting credentials would ask a metadata service.
func fromMetadata(provider aws.CredentialsProvider) bool {
	chain, ok := provider.(aws.CredentialProviderSource)
	return !ok || slices.ContainsFunc(chain.ProviderSources(), func(s aws.CredentialSource) bool {
		return s == aws.CredentialSourceIMDS || s == aws.CredentialSourceHTTP
	})
}

var errNoKeys = errors.New("no credentials")

// currentKeys gets credentials anew from the configuration as it is now. By itself the library reads the files only once.
func (options S3Options) currentKeys(ctx context.Context) (aws.Credentials, error) {
	c, err := options.loadConfig(ctx)
	if err != nil {
		return aws.Credentials{}, fmt.Errorf("%w: %w", errNoKeys, err)
	}
	keys, err := c.Credentials.Retrieve(ctx)
	if err != nil {
		return keys, fmt.Errorf("%w: %w", errNoKeys, err)
	}
	if strings.HasPrefix(keys.Source, "SharedConfigCredentials") {
		keys.CanExpire = true
		keys.Expires = time.Now().Add(cmp.Or(options.fileKeysTime, fileKeysTime))
	}
	return keys, nil
}

// refusesKeys reports whether the server says that a request's credentials have run out, or were withdrawn.
func refusesKeys(err error) bool {
	return slices.Contains([]string{"ExpiredToken", "TokenRefreshRequired", "InvalidToken", "InvalidAccessKeyId"}, codeOf(err))
}
