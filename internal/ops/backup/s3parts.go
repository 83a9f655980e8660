package backup

import (
	"context"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	// largestUpload is Amazon's limit on one request.
	largestUpload = 5_000_000_000
	// partsPerUpload makes parts of 500 MB. Amazon allows 10,000 of them.
	partsPerUpload = 10
)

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
	var whole types.CompletedMultipartUpload
	for at, step := int64(0), b.largestUpload/partsPerUpload; at < size; at += step {
		body := io.NewSectionReader(content, at, min(step, size-at))
		part := &s3.UploadPartInput{Bucket: &b.name, Key: create.Key, UploadId: upload.UploadId, PartNumber: aws.Int32(int32(len(whole.Parts) + 1)), Body: body}
		if part.ContentMD5, part.ChecksumCRC32, err = b.checksums(body); err != nil {
			return err
		}
		sent, err := b.client.UploadPart(ctx, part, func(o *s3.Options) {
			o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired // no other kind than the upload has named
		})
		if err != nil {
			return b.classify(err)
		}
		whole.Parts = append(whole.Parts, types.CompletedPart{PartNumber: part.PartNumber, ETag: sent.ETag, ChecksumCRC32: part.ChecksumCRC32})
	}
	_, err = b.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: &b.name, Key: create.Key, UploadId: upload.UploadId, MultipartUpload: &whole, IfNoneMatch: ifNoneMatch})
	return b.classify(err)
}
