package backup

import (
	"context"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

const (
	// largestUpload is Amazon's limit on one request.
	largestUpload = 5_000_000_000
	// partsPerUpload makes parts of 500 MB. Amazon allows 10,000 of them.
	partsPerUpload = 10
)

// Hurried returns a storage that sends a file of over 16 MiB in many parts at once. One request to Amazon carries under 100 MB a second.
func Hurried(storage Storage) Storage {
	b, isBucket := storage.(*bucket)
	if !isBucket {
		return storage
	}
	hurried := *b
	hurried.largestUpload, hurried.leastPart, hurried.partsAtOnce = 16<<20, 8<<20, 32
	return &hurried
}

func (b *bucket) uploadPart(ctx context.Context, part *s3.UploadPartInput, body io.ReadSeeker) (done types.CompletedPart, err error) {
	part.ContentMD5, part.ChecksumCRC32, err = b.checksums(body)
	if err != nil {
		return done, err
	}
	sent, err := b.client.UploadPart(ctx, part, func(o *s3.Options) {
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired // no other kind than the upload has named
	})
	if err != nil {
		return done, b.classify(err)
	}
	return types.CompletedPart{PartNumber: part.PartNumber, ETag: sent.ETag, ChecksumCRC32: part.ChecksumCRC32}, nil
}

// uploadParts writes a file that is too large for one request. It appears only once it is whole.
func (b *bucket) uploadParts(ctx context.Context, name string, content io.ReaderAt, size int64, ifNoneMatch *string) (err error) {
	create := &s3.CreateMultipartUploadInput{Bucket: &b.name, Key: b.key(name)}
	if b.isDirectory() {
		create.ChecksumAlgorithm = types.ChecksumAlgorithmCrc32
	}
	upload, err := b.client.CreateMultipartUpload(ctx, create)
	if err != nil {
		return b.classify(err)
	}
	defer func() {
		if err != nil { // parts are paid for until this, or a rule of the bucket, deletes them
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), metadataTime)
			defer cancel()
			_, _ = b.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &b.name, Key: create.Key, UploadId: upload.UploadId})
		}
	}()
	step := max(b.largestUpload/partsPerUpload, b.leastPart)
	whole := types.CompletedMultipartUpload{Parts: make([]types.CompletedPart, (size+step-1)/step)}
	sending, sendingCtx := errgroup.WithContext(ctx)
	sending.SetLimit(max(b.partsAtOnce, 1))
	for i := range whole.Parts {
		sending.Go(func() (err error) {
			body := io.NewSectionReader(content, int64(i)*step, min(step, size-int64(i)*step))
			part := &s3.UploadPartInput{Bucket: &b.name, Key: create.Key, UploadId: upload.UploadId, PartNumber: aws.Int32(int32(i + 1)), Body: body}
			whole.Parts[i], err = b.uploadPart(sendingCtx, part, body)
			return err
		})
	}
	if err = sending.Wait(); err != nil {
		return err
	}
	_, err = b.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: &b.name, Key: create.Key, UploadId: upload.UploadId, MultipartUpload: &whole, IfNoneMatch: ifNoneMatch})
	return b.classify(err)
}
