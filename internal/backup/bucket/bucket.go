// Package bucket keeps named objects in a folder or in S3, and encrypts them with age.
//
// Names are relative to the bucket's URL, and have slashes between their parts. An object appears only when it is whole and durable.
package bucket

import (
	"context"
	"errors"
	"io"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
)

// A Bucket is safe for concurrent use. Reading an object that does not exist fails with fs.ErrNotExist.
type Bucket interface {
	// Put makes or replaces an object.
	Put(ctx context.Context, name string, data []byte) error
	// Upload is Put for all that write writes. If write fails, the object is left as it was.
	Upload(ctx context.Context, name string, write func(io.Writer) error) error
	Get(ctx context.Context, name string) (_ io.ReadCloser, size int64, _ error)
	// List returns what is directly in a folder, which is "" or ends in a slash. So do the names of folders in it.
	List(ctx context.Context, folder string) ([]Object, error)
	// ListBetween is List for the objects whose names within the folder sort between two strings. An empty string sets no bound.
	// What it costs in S3 does not depend on the other objects.
	ListBetween(ctx context.Context, folder, after, before string) ([]Object, error)
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, name string) error
}

// An Object is one entry of a listing.
type Object struct {
	Name  string // with its folder
	Bytes int64
}

const s3Scheme = "s3://"

// IsS3 tells a URL of S3 from a path.
func IsS3(url string) bool { return strings.HasPrefix(url, s3Scheme) }

// Open returns the bucket at s3://BUCKET/PREFIX, or at a folder's path. It does not touch either.
// Getenv supplies the endpoint and credentials of S3.
func Open(url string, getenv func(string) string) (Bucket, error) {
	switch {
	case IsS3(url):
		return openS3(url, getenv, minio.DefaultTransport)
	case url == "":
		return nil, errors.New("give a folder, or s3://BUCKET/PREFIX")
	case snapshot.CheckPath(url) != nil: // The rest of it may hold a password.
		scheme, _, _ := strings.Cut(url, "://")
		return nil, errors.New(scheme + "://... is a URL of an unknown kind: give a local path, or s3://BUCKET/PREFIX")
	}
	return folder(url), nil
}
