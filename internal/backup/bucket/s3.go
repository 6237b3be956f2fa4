package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// S3 takes 10,000 parts, so partBytes allows a backup of 160 GiB. One connection is slower than a backup, so partsAtOnce are sent together.
	partBytes   = 16 << 20
	partsAtOnce = 4
	// fruitlessResumes is how often in a row a download may break without having brought a byte.
	fruitlessResumes = 4
)

// ErrCredentials means that the store does not take this process's credentials, so that no retry can help.
var ErrCredentials = errors.New("the object store refuses the credentials")

// credentialCodes are the errors of S3 that mean so.
var credentialCodes = []string{"ExpiredToken", "InvalidToken", "TokenRefreshRequired", minio.InvalidAccessKeyID, minio.SignatureDoesNotMatch}

// An s3 is a Bucket in any service that has S3's API. It talks only to the endpoint that it is given, with the credentials that it is given.
type s3 struct {
	client         *minio.Client
	bucket, prefix string
}

func openS3(location string, getenv func(string) string, newTransport func(secure bool) (*http.Transport, error)) (*s3, error) {
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(location, s3Scheme), "/")
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	endpoint, err := url.Parse(getenv("AWS_ENDPOINT_URL"))
	id, secret := getenv("AWS_ACCESS_KEY_ID"), getenv("AWS_SECRET_ACCESS_KEY")
	switch {
	case bucket == "" || strings.ContainsAny(bucket, ":@?"):
		return nil, errors.New("a URL of S3 is s3://BUCKET/PREFIX; its endpoint and credentials come from the environment")
	case err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "":
		return nil, errors.New("set AWS_ENDPOINT_URL to the object store's address, as https://HOST or http://HOST:PORT")
	case id == "" || secret == "":
		return nil, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	transport, err := newTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = 0 // It would count the time that a request spends in the socket.
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(id, secret, getenv("AWS_SESSION_TOKEN")), Secure: endpoint.Scheme == "https", Region: getenv("AWS_REGION"),
		Transport: watchedTransport{transport},
	})
	return &s3{client, bucket, prefix}, err
}

// end returns an operation's error, in terms that do not depend on the kind of Bucket.
func (s *s3) end(o *operation, name string, err error) error {
	defer o.cancel(nil)
	switch code := minio.ToErrorResponse(err).Code; {
	case err == nil:
		return nil
	case code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case slices.Contains(credentialCodes, code):
		err = fmt.Errorf("%w: %w", ErrCredentials, err)
	}
	return &fs.PathError{Op: "S3", Path: s3Scheme + s.bucket + "/" + s.prefix + name, Err: cmp.Or(context.Cause(o.ctx), err)}
}

// put sends an MD5 sum with each object or part, so that the store refuses one that was damaged on its way.
// A bucket with Object Lock takes none without. The signature then need not cover the data too.
func (s *s3) put(ctx context.Context, name string, data io.Reader, size int64) error {
	o := newOperation(ctx)
	_, err := s.client.PutObject(o.ctx, s.bucket, s.prefix+name, data, size, minio.PutObjectOptions{
		PartSize: partBytes, NumThreads: partsAtOnce, ConcurrentStreamParts: true, SendContentMd5: true, DisableContentSha256: true,
	})
	return s.end(o, name, err)
}

func (s *s3) Put(ctx context.Context, name string, data []byte) error {
	return s.put(ctx, name, bytes.NewReader(data), int64(len(data)))
}

func (s *s3) Upload(ctx context.Context, name string, write func(io.Writer) error) error {
	in, out := io.Pipe()
	stored := make(chan error, 1)
	go func() {
		err := s.put(ctx, name, in, -1)
		in.CloseWithError(err)
		stored <- err
	}()
	err := write(out)
	if err != nil { // The client would take some errors, such as io.ErrUnexpectedEOF, for the object's end.
		out.CloseWithError(errors.New("the upload was abandoned"))
	}
	out.Close()
	return cmp.Or(err, <-stored)
}

func (s *s3) Get(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	d := &download{store: s, name: name}
	d.ctx, d.cancel = context.WithCancel(ctx)
	if err := d.request(); err != nil {
		d.cancel()
		return nil, 0, err
	}
	return d, d.whole.Size, nil
}

// A download reads one object, and asks for the rest if its connection breaks or goes silent. Close may interrupt Read.
type download struct {
	store  *s3
	name   string
	ctx    context.Context
	cancel context.CancelFunc

	whole  minio.ObjectInfo
	body   io.ReadCloser
	offset int64
	err    error // that has ended it
}

// request makes body begin at offset.
func (d *download) request() (err error) {
	o := newOperation(d.ctx)
	o.streams = true
	var options minio.GetObjectOptions
	if d.offset > 0 { // The rest must be of the same object.
		options.Set("Range", fmt.Sprintf("bytes=%d-", d.offset))
		options.Set("If-Match", `"`+d.whole.ETag+`"`)
	}
	body, info, header, err := minio.Core{Client: d.store.client}.GetObject(o.ctx, d.store.bucket, d.store.prefix+d.name, options)
	if err == nil && header.Get("Content-Range") == "" { // HTTP lets a server ignore a range.
		d.whole = info
		_, err = io.CopyN(io.Discard, body, d.offset)
	}
	if err != nil {
		return d.store.end(o, d.name, err)
	}
	d.body = body
	return nil
}

func (d *download) Read(into []byte) (n int, _ error) {
	for resumes := 0; d.err == nil && n == 0 && len(into) > 0; resumes++ {
		n, d.err = d.body.Read(into)
		if d.offset += int64(n); d.err == nil {
			break
		}
		d.body.Close()
		if d.offset == d.whole.Size {
			d.err = io.EOF
		} else if !errors.Is(d.err, io.EOF) && resumes < fruitlessResumes {
			d.err = d.request()
		}
	}
	if n > 0 {
		return n, nil
	}
	return 0, d.err
}

func (d *download) Close() error {
	d.cancel()
	return nil
}

func (s *s3) List(ctx context.Context, folder string) ([]Object, error) {
	return s.ListBetween(ctx, folder, "", "")
}

func (s *s3) ListBetween(ctx context.Context, folder, after, before string) (objects []Object, _ error) {
	o := newOperation(ctx)
	options := minio.ListObjectsOptions{Prefix: s.prefix + folder}
	if after != "" {
		options.StartAfter = options.Prefix + after
	}
	for object := range s.client.ListObjectsIter(o.ctx, s.bucket, options) {
		if object.Err != nil {
			return nil, s.end(o, folder, object.Err)
		}
		base := strings.TrimPrefix(object.Key, options.Prefix)
		if before != "" && base >= before {
			break
		}
		if base > after { // Some tools make an object for the folder itself.
			objects = append(objects, Object{folder + base, object.Size})
		}
	}
	return objects, s.end(o, folder, o.ctx.Err()) // A listing that is cancelled just ends.
}

func (s *s3) Delete(ctx context.Context, name string) error {
	o := newOperation(ctx)
	return s.end(o, name, s.client.RemoveObject(o.ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{}))
}
