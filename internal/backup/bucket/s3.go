package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// S3 takes 10,000 parts, so partBytes allows a backup of 160 GiB. One connection is slower than a backup, so partsAtOnce are sent together.
	partBytes   = 16 << 20
	partsAtOnce = 4
	// stall is how long a store may take over a few parts, or a page of a listing, before it counts as hung.
	stall = time.Minute
)

var errStalled = fmt.Errorf("the object store did not answer for %v", stall)

// An s3 is a Bucket in any service that has S3's API. It talks only to the endpoint that it is given, with the credentials that it is given.
type s3 struct {
	client         *minio.Client
	bucket, prefix string
}

func openS3(location string, getenv func(string) string) (*s3, error) {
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
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(id, secret, getenv("AWS_SESSION_TOKEN")), Secure: endpoint.Scheme == "https", Region: getenv("AWS_REGION"),
	})
	return &s3{client, bucket, prefix}, err
}

// A watchdog ends a context if an operation waits too long for the store.
type watchdog struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	timer  *time.Timer
}

// watch returns one that is running.
func watch(ctx context.Context) *watchdog {
	ctx, cancel := context.WithCancelCause(ctx)
	return &watchdog{ctx, cancel, time.AfterFunc(stall, func() { cancel(errStalled) })}
}

// end returns the operation's error, in terms that do not depend on the kind of Bucket.
func (w *watchdog) end(name string, err error) error {
	defer w.cancel(nil)
	w.timer.Stop()
	switch {
	case err == nil:
		return nil
	case minio.ToErrorResponse(err).Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	}
	return &fs.PathError{Op: "S3", Path: name, Err: cmp.Or(context.Cause(w.ctx), err)}
}

// timed runs the watchdog only during one read or write, since the caller may take its time between them.
func (w *watchdog) timed(move func([]byte) (int, error), b []byte) (int, error) {
	w.timer.Reset(stall)
	defer w.timer.Stop()
	return move(b)
}

func (s *s3) url(name string) string { return s3Scheme + s.bucket + "/" + s.prefix + name }

func (s *s3) put(ctx context.Context, name string, data io.Reader, size int64) error {
	// Every object has a checksum of its own, so the signature need not cover it.
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, data, size, minio.PutObjectOptions{
		PartSize: partBytes, NumThreads: partsAtOnce, ConcurrentStreamParts: size < 0, DisableContentSha256: true,
	})
	return err
}

func (s *s3) Put(ctx context.Context, name string, data []byte) error {
	w := watch(ctx)
	return w.end(s.url(name), s.put(w.ctx, name, bytes.NewReader(data), int64(len(data))))
}

func (s *s3) Upload(ctx context.Context, name string, write func(io.Writer) error) error {
	w := watch(ctx)
	w.timer.Stop()
	in, out := io.Pipe()
	stored := make(chan error, 1)
	go func() {
		err := w.end(s.url(name), s.put(w.ctx, name, in, -1))
		in.CloseWithError(err)
		stored <- err
	}()
	err := write(watchedWriter{out, w})
	if err != nil { // The client would take some errors, such as io.ErrUnexpectedEOF, for the object's end.
		out.CloseWithError(errors.New("the upload was abandoned"))
	}
	out.Close()
	w.timer.Reset(stall)
	defer w.timer.Stop()
	return cmp.Or(err, <-stored)
}

type watchedWriter struct {
	out      io.Writer
	watchdog *watchdog
}

func (w watchedWriter) Write(b []byte) (int, error) { return w.watchdog.timed(w.out.Write, b) }

func (s *s3) Get(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	w := watch(ctx)
	body, info, _, err := minio.Core{Client: s.client}.GetObject(w.ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, 0, w.end(s.url(name), err)
	}
	w.timer.Stop()
	return watchedBody{body, w}, info.Size, nil
}

type watchedBody struct {
	body     io.ReadCloser
	watchdog *watchdog
}

func (b watchedBody) Read(into []byte) (int, error) {
	n, err := b.watchdog.timed(b.body.Read, into)
	if err != nil {
		err = cmp.Or(context.Cause(b.watchdog.ctx), err)
	}
	return n, err
}

func (b watchedBody) Close() error {
	defer b.watchdog.cancel(nil)
	return b.body.Close()
}

func (s *s3) List(ctx context.Context, folder string) (objects []Object, _ error) {
	w := watch(ctx)
	for o := range s.client.ListObjectsIter(w.ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + folder}) {
		if o.Err != nil {
			return nil, w.end(s.url(folder), o.Err)
		}
		w.timer.Reset(stall)
		if name := strings.TrimPrefix(o.Key, s.prefix); name != folder { // Some tools make an object for the folder itself.
			objects = append(objects, Object{name, o.Size})
		}
	}
	return objects, w.end(s.url(folder), w.ctx.Err()) // A listing that is cancelled just ends.
}

func (s *s3) Delete(ctx context.Context, name string) error {
	w := watch(ctx)
	return w.end(s.url(name), s.client.RemoveObject(w.ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{}))
}
